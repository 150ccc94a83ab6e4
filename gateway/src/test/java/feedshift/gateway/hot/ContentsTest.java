package feedshift.gateway.hot;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.Cut;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.gateway.hot.History.ItemKey;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Host;
import feedshift.simhost.SimWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ContentsTest {
  private static Contents contents(long bytes) {
    Host host = new SimWorld(1).host(0);
    return new Contents(host::reserve, host::wallMillis, bytes);
  }

  static LongStream seeds() {
    return LongStream.range(0, 30);
  }

  /** Takes the set to a cut in any of the ways that it knows, and admits some keys. */
  private static void advance(Contents set, History history, int cut, SplittableRandom random) {
    if (random.nextInt(60) == 0) {
      set.empty();
      set.startAt(History.cut(cut), 0);
    } else if (random.nextInt(15) == 0) {
      set.foldPart(history.halfTo(cut, 0));
      set.foldLastPart(history.halfTo(cut, 1));
    } else {
      set.append(history.changesTo(cut));
    }
    Window window = Objects.requireNonNull(set.window());
    for (int i = 0; i < 10; i++) {
      Cut at = window.cutAfter(random.nextInt(window.changes().size() + 1));
      ItemKey key = history.keys.get(random.nextInt(history.keys.size()));
      set.admit(history.itemAt(key, at.number()), at);
    }
    for (int kept = random.nextInt(6); set.changes().size() > kept; ) {
      set.foldOldest();
    }
  }

  /** Reads a key at a random cut of the window, and says whether the set knew it. */
  private static boolean check(
      Contents set, Window window, History history, SplittableRandom random) {
    int steps = random.nextInt(window.changes().size() + 1);
    ItemKey key = history.keys.get(random.nextInt(history.keys.size()));
    Item item = new Item().name(key.key(), key.post());
    if (!set.read(window, steps, item)) {
      return false;
    }
    Item right = history.itemAt(key, window.cutAfter(steps).number());
    assertThat(item.hasValueOf(right)).as("%s is not %s", item, right).isTrue();
    return true;
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aValueIsRightOrMissingAtEveryCutOfEveryWindow(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    History history = new History(seed, 120, 30, 1 << random.nextInt(4, 10));
    Contents set = contents(HotSet.LEAST_BYTES << random.nextInt(6));
    set.startAt(History.cut(0), 0);
    List<Window> windows = new ArrayList<>();
    int hits = 0;
    for (int cut = 1; cut <= 120; cut++) {
      advance(set, history, cut, random);
      windows.add(Objects.requireNonNull(set.window()));
      for (int i = 0; i < 200; i++) {
        int age = random.nextInt(Math.min(8, windows.size()));
        hits += check(set, windows.get(windows.size() - 1 - age), history, random) ? 1 : 0;
      }
    }
    assertThat(hits).isGreaterThan(100);
  }

  @Test
  void readersOnOtherThreadsNeverSeeAValueThatIsBeingChangedOrOverwritten() {
    History history = new History(1, 400, 20, 64);
    Contents set = contents(32 << 10);
    AtomicBoolean isOver = new AtomicBoolean();
    CompletableFuture<Integer> reader =
        CompletableFuture.supplyAsync(
            () -> {
              SplittableRandom random = new SplittableRandom(2);
              int hits = 0;
              while (!isOver.get()) {
                Window window = set.window();
                hits += window != null && check(set, window, history, random) ? 1 : 0;
              }
              return hits;
            },
            task -> Thread.ofPlatform().start(task));
    SplittableRandom random = new SplittableRandom(3);
    try {
      for (int round = 0; round < 150; round++) {
        set.empty();
        set.startAt(History.cut(0), 0);
        for (int cut = 1; cut <= 400; cut++) {
          advance(set, history, cut, random);
        }
      }
    } finally {
      isOver.set(true);
    }
    assertThat(reader.join()).isPositive();
  }

  @Test
  void aSetThatHasRoomAndHasSeenEveryEventKnowsEveryKey() {
    History history = new History(1, 50, 30, 100);
    Contents set = contents(4 << 20);
    set.startAt(History.cut(0), 0);
    SplittableRandom random = new SplittableRandom(1);
    for (int cut = 1; cut <= 50; cut++) {
      set.append(history.changesTo(cut));
      if (cut > 3) {
        set.foldOldest();
      }
      for (int i = 0; i < 100; i++) {
        assertThat(check(set, Objects.requireNonNull(set.window()), history, random)).isTrue();
      }
    }
  }

  @Test
  void theNewestPostsStayInWhateverOrderTheyCame() {
    Contents set = contents(1 << 20);
    set.startAt(History.cut(1), 0);
    List<Long> posts = new ArrayList<>(LongStream.range(0, 20_000).boxed().toList());
    Collections.shuffle(posts, new Random(1));
    for (long id : posts) {
      ByteWriter state = new ByteWriter();
      long time = History.FIRST_MILLIS + 1000 * id;
      new Event(1, id, time, EventType.CHECKIN, 1, 0, 0, new byte[150], null).writeSized(state);
      Item item = new Item().name(1, id);
      item.state = state.toArray();
      set.admit(item, History.cut(1));
    }
    assertThat(set.bytes()).isLessThanOrEqualTo(1 << 20);
    assertThat(set.table.items()).isBetween(3500L, 4500L);
    assertThat(LongStream.range(17_000, 20_000))
        .allMatch(id -> set.table.read(new Item().name(1, id)));
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 5000})
  void restaurantsOutlastNewerPostsUnlessTheyCrowdThemOut(int restaurants) {
    long[] now = {History.FIRST_MILLIS};
    Contents set = new Contents(new SimWorld(1).host(0)::reserve, () -> now[0], 1 << 20);
    set.startAt(History.cut(1), 0);
    for (long key = 0; key < restaurants; key++) {
      set.admit(new Item().name(key, Item.RESTAURANT), History.cut(1));
    }
    for (long id = 0; id < 20_000; id++) {
      ByteWriter state = new ByteWriter();
      now[0] += 1000;
      new Event(1, id, now[0], EventType.CHECKIN, 1, 0, 0, new byte[150], null).writeSized(state);
      Item item = new Item().name(1, id);
      item.state = state.toArray();
      set.admit(item, History.cut(1));
    }

    assertThat(
            LongStream.range(0, restaurants)
                .filter(key -> set.table.read(new Item().name(key, Item.RESTAURANT)))
                .count())
        .isBetween(200L, 1000L);
    assertThat(LongStream.range(17_500, 20_000))
        .allMatch(id -> set.table.read(new Item().name(1, id)));
  }

  @Test
  void aCounterThatOutgrowsItsFieldIsMissedAndNotWrapped() {
    Contents set = contents(1 << 20);
    set.startAt(History.cut(1), 0);
    Item item = new Item().name(1, 1);
    item.counts[0] = Integer.MAX_VALUE;
    set.admit(item, History.cut(1));
    item.counts[0] = 1;
    set.table.raise(set.table.find(1, 1, item.hash), item);
    assertThat(set.read(Objects.requireNonNull(set.window()), 0, item)).isFalse();
  }

  @Test
  void aFilterTakesTheKeysOfALargerOrASmallerOne() {
    for (long[] sizes : new long[][] {{1 << 16, 1 << 20}, {1 << 20, 1 << 16}}) {
      KeyFilter from = contents(sizes[0]).filter;
      KeyFilter to = contents(sizes[1]).filter;
      LongStream.range(0, 300).forEach(key -> from.add(Item.hash(key, 1)));
      for (long word = 0; word < from.words(); word += 100) {
        to.addPart(from.part(word, 100), word, from.words());
      }
      assertThat(LongStream.range(0, 300)).allMatch(key -> to.mayHave(Item.hash(key, 1)));
      assertThat(LongStream.range(0, 300)).noneMatch(key -> to.mayHave(Item.hash(key, 2)));
    }
  }
}
