package feedshift.store.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.core.api.LogApi.Place;
import feedshift.core.api.StoreApi;
import feedshift.core.config.Sharding;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.feed.FeedEntries;
import feedshift.core.feed.FeedKey;
import feedshift.core.feed.FeedKind;
import feedshift.engine.Snapshot;
import feedshift.engine.Store;
import feedshift.runtime.Host;
import feedshift.runtime.Refused;
import feedshift.simhost.KnownIssue;
import feedshift.simhost.SimWorld;
import feedshift.store.apply.ViewsRig;
import feedshift.store.apply.ViewsRig.Logged;
import feedshift.views.Tables;
import feedshift.views.feeds.FanOutLimits;
import feedshift.views.feeds.FeedReader;
import feedshift.views.feeds.FeedTables;
import feedshift.views.feeds.KnownStretches;
import feedshift.views.feeds.ReadBudget;
import feedshift.views.sort.Workspace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Feeds that cost far more to read than their pages show. */
class LongReadsTest {
  private static final long READER = 1_000_000;
  private static final long EPOCH = 1_700_000_000_000L;
  private static final StoreApi.Stretch FIRST_PAGE = new StoreApi.Stretch(null, 51);

  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host(0);
  private final List<Event> events = new ArrayList<>();
  private final List<Place> stepEnds = new ArrayList<>();
  private Store store;
  private ViewsRig rig;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFeedThatUnfollowsHaveEmptiedIsCheapAgainAfterAFewReads(boolean isRow) {
    LongStream.range(0, 300).forEach(author -> post(author, 250));
    LongStream.range(0, 300).forEach(author -> add(READER, EventType.FOLLOW, author, 0));
    endStep();
    LongStream.range(0, 300).forEach(author -> add(READER, EventType.UNFOLLOW, author, 0));
    assertEmptyAndSoonCheap(isRow);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatDeletesHaveEmptied(boolean isRow) {
    for (int step = 0; step < 100; step++) {
      post(READER, 200);
      endStep();
    }
    for (int id = 0; id < 20_000; id++) {
      add(READER, EventType.DELETE, READER, id);
      if (id % 200 == 0) {
        endStep();
      }
    }
    assertEmptyAndSoonCheap(isRow);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheFirstReaderPassesTheEntriesThatUnfollowsHaveVoided(boolean isRow) {
    post(READER, 60);
    LongStream.range(0, 200).forEach(author -> post(author, 250));
    LongStream.range(0, 200).forEach(author -> add(READER, EventType.FOLLOW, author, 0));
    endStep();
    LongStream.range(0, 200).forEach(author -> add(READER, EventType.UNFOLLOW, author, 0));
    open(isRow);
    // A list store joins no row under a pin, as in a verification.
    Snapshot pin = rig.newest(0);
    stepEnds.forEach(this::advanceTo);
    KnownStretches known = new KnownStretches(1 << 20);
    ReadQueues queues = new ReadQueues(host);
    List<CompletableFuture<long[]>> pages = new ArrayList<>();
    for (int reader = 0; reader < 100; reader++) {
      pages.add(new CompletableFuture<>());
      queues.answer(READER, budget -> read(FIRST_PAGE, budget, known).entries(), pages.getLast());
    }
    world.runFor(Duration.ofMillis(500));

    assertThat(pages).allMatch(page -> FeedEntries.count(page.join()) == 51);
    assertThat(read(FIRST_PAGE, ReadBudget.usual(), known).entries())
        .isEqualTo(pages.getFirst().join());
    pin.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsRememberedNeverChangesAnAnswer(boolean isRow) {
    SplittableRandom random = new SplittableRandom(2);
    LongStream.range(0, 40).forEach(author -> post(author, 200 + 2 * (int) author));
    LongStream.range(0, 40).forEach(author -> add(READER, EventType.FOLLOW, author, 0));
    int posts = events.size() - 40;
    for (int step = 0; step < 60; step++) {
      endStep();
      for (int i = random.nextInt(8); i > 0; i--) {
        EventType type = random.nextInt(4) == 0 ? EventType.FOLLOW : EventType.UNFOLLOW;
        add(READER, type, random.nextInt(40), 0);
      }
      post(random.nextInt(40), random.nextInt(3));
    }
    open(isRow);
    Snapshot pin = rig.newest(0);
    KnownStretches known = new KnownStretches(64 << 10);
    List<@Nullable FeedKey> places = new ArrayList<>(Collections.nCopies(3, null));
    random.ints(3, 0, posts).forEach(id -> places.add(new FeedKey(EPOCH + id, id, 0)));
    for (Place end : stepEnds) {
      advanceTo(end);
      world.runFor(Duration.ofMillis(random.nextInt(3)));
      for (int i = 0; i < 40; i++) {
        long[] top = read(FIRST_PAGE, ReadBudget.unlimited(), KnownStretches.NONE).entries();
        boolean hidesOne = top.length > 0 && random.nextInt(4) == 0;
        var stretch =
            new StoreApi.Stretch(
                places.get(random.nextInt(6)),
                places.get(random.nextInt(6)),
                random.nextInt(1, 400),
                hidesOne ? new long[] {top[2], top[1]} : new long[0]);
        FeedReader plain = read(stretch, ReadBudget.unlimited(), KnownStretches.NONE);
        FeedReader helped = read(stretch, ReadBudget.unlimited(), known);
        assertThat(helped.entries()).isEqualTo(plain.entries());
        assertThat(helped.references()).isEqualTo(plain.references());
      }
    }
    pin.close();
  }

  /** Live entries lie between the void ones, so a try must also keep what it has found. */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void aReadThatGivesUpLeavesItsPlaceForTheNext(boolean isRow, boolean isByDeletes) {
    for (int author = 0; author < 160; author++) {
      post(author, 250);
      post(READER, author % 4 == 0 ? 1 : 0);
    }
    List<Event> posts = events.stream().filter(post -> post.actor() != READER).toList();
    LongStream.range(0, 160).forEach(author -> add(READER, EventType.FOLLOW, author, 0));
    endStep();
    if (isByDeletes) {
      posts.forEach(post -> add(post.actor(), EventType.DELETE, post.actor(), post.id()));
    } else {
      LongStream.range(0, 160).forEach(author -> add(READER, EventType.UNFOLLOW, author, 0));
    }
    open(isRow);
    Snapshot pin = rig.newest(0);
    stepEnds.forEach(this::advanceTo);
    KnownStretches known = new KnownStretches(1 << 20);
    var withOwnDelete = new StoreApi.Stretch(null, null, 51, new long[] {READER, 250});

    for (StoreApi.Stretch stretch : List.of(withOwnDelete, FIRST_PAGE)) {
      List<long[]> pages = new ArrayList<>();
      int tries = 0;
      for (; pages.isEmpty() && tries < 100; tries++) {
        try {
          pages.add(read(stretch, ReadBudget.usual(), known).entries());
        } catch (ReadBudget.Exceeded exceeded) {
          assertThat(exceeded.isByPassing()).isTrue();
        }
      }

      // Each try passes 4,096 of up to 80,000 entries and removals.
      assertThat(tries).isBetween(5, 25);
      assertThat(FeedEntries.count(pages.getFirst())).isEqualTo(40 - stretch.deleted().length / 2);
      assertThat(pages.getFirst())
          .isEqualTo(read(stretch, ReadBudget.unlimited(), KnownStretches.NONE).entries());
    }
    pin.close();
  }

  @Test
  void repeatedCallsShareTheTurnsOfOneReadAndOtherFeedsGoBetweenThem() {
    List<Integer> turns = new ArrayList<>();
    Function<ReadBudget, long[]> dear = inTurnsOf4096(turns);
    ReadQueues queues = new ReadQueues(host);
    List<CompletableFuture<long[]>> pages = new ArrayList<>();
    for (int call = 0; call < 3; call++) {
      pages.add(new CompletableFuture<>());
      queues.answer(READER, dear, pages.getLast());
    }
    world.runUntil(() -> turns.size() > 7, Duration.ofSeconds(1));
    CompletableFuture<long[]> other = new CompletableFuture<>();
    KnownStretches ofOther = new KnownStretches(1 << 20);
    var shorter = new StoreApi.Stretch(new FeedKey(EPOCH + 40_000, 0, 0), 51);
    queues.answer(READER + 1, budget -> read(shorter, budget, ofOther).entries(), other);
    world.runUntil(other::isDone, Duration.ofSeconds(1));

    assertThat(pages).noneMatch(CompletableFuture::isDone);
    world.runFor(Duration.ofMillis(500));
    assertThat(pages).allMatch(page -> FeedEntries.count(page.join()) == 51);
    assertThat(other.join()).isEqualTo(pages.getFirst().join());
    assertThat(turns).hasSizeBetween(24, 32);
  }

  @Test
  void aReadThatNobodyAwaitsStopsAndTheNextCallGoesOn() {
    List<Integer> turns = new ArrayList<>();
    Function<ReadBudget, long[]> dear = inTurnsOf4096(turns);
    ReadQueues queues = new ReadQueues(host);
    CompletableFuture<long[]> first = new CompletableFuture<>();
    queues.answer(READER, dear, first);
    world.runUntil(() -> turns.size() > 10, Duration.ofSeconds(1));
    world.pause(0);
    world.runFor(Duration.ofSeconds(2));
    world.resume(0);
    world.runFor(Duration.ofSeconds(1));

    assertThat(first).isCompletedExceptionally();
    assertThat(turns).hasSizeLessThan(15);
    CompletableFuture<long[]> second = new CompletableFuture<>();
    queues.answer(READER, dear, second);
    world.runFor(Duration.ofMillis(500));
    assertThat(FeedEntries.count(second.join())).isEqualTo(51);
    assertThat(turns).hasSizeBetween(24, 30);
  }

  /** An open bug: a place is good only while the row is unchanged. */
  @Test
  @ExpectedToFail(withExceptions = KnownIssue.class)
  void aReadGoesOnThoughItsRowChangesBetweenItsTries() {
    Function<ReadBudget, long[]> dear = inTurnsOf4096(new ArrayList<>(), 40);
    boolean hasEnded = false;
    for (Place end : stepEnds.subList(2, stepEnds.size())) {
      advanceTo(end);
      try {
        hasEnded |= dear.apply(ReadBudget.usual()).length > 0;
      } catch (ReadBudget.Exceeded exceeded) {
        assertThat(exceeded.isByPassing()).isTrue();
      }
    }
    KnownIssue.unless(hasEnded, "every try began at the top");
  }

  private Function<ReadBudget, long[]> inTurnsOf4096(List<Integer> turns) {
    return inTurnsOf4096(turns, 0);
  }

  /** A page behind 100,000 void entries. Every budget is the usual one, so they last many turns. */
  private Function<ReadBudget, long[]> inTurnsOf4096(List<Integer> turns, int laterPosts) {
    post(READER, 60);
    LongStream.range(0, 400).forEach(author -> post(author, 250));
    LongStream.range(0, 400).forEach(author -> add(READER, EventType.FOLLOW, author, 0));
    endStep();
    LongStream.range(0, 400).forEach(author -> add(READER, EventType.UNFOLLOW, author, 0));
    for (int later = 0; later < laterPosts; later++) {
      endStep();
      post(READER, 1);
    }
    open(false);
    var _ = rig.newest(0);
    stepEnds.subList(0, 2).forEach(this::advanceTo);
    KnownStretches known = new KnownStretches(1 << 20);
    return _ -> {
      turns.add(turns.size());
      return read(FIRST_PAGE, ReadBudget.usual(), known).entries();
    };
  }

  @Test
  void aBusyListStoreJoinsALongFeedWhoseNewestEntriesAreDeleted() {
    LongStream.range(0, 1000).forEach(author -> post(author, 250));
    LongStream.range(0, 1000).forEach(author -> add(READER, EventType.FOLLOW, author, 0));
    endStep();
    for (int id = 230_000; id < 250_000; id++) {
      add(id / 250, EventType.DELETE, id / 250, id);
    }
    apply(false);
    store.forgetBefore(store.version());

    assertThat(FeedEntries.count(firstPage(ReadBudget.usual()))).isEqualTo(51);
  }

  @Test
  void aRowStoreFreesSuchAFeedAlsoIfNobodyReadsIt() {
    LongStream.range(0, 20).forEach(author -> post(author, 250));
    for (long reader = READER; reader < READER + 200; reader++) {
      for (long author = 0; author < 20; author++) {
        add(reader, EventType.FOLLOW, author, 0);
      }
    }
    endStep();
    for (long reader = READER; reader < READER + 200; reader++) {
      for (long author = 0; author < 20; author++) {
        add(reader, EventType.UNFOLLOW, author, 0);
      }
    }
    apply(true);
    long before = store.bytes();
    world.runFor(Duration.ofSeconds(1));
    store.forgetBefore(store.version());

    assertThat(store.bytes()).isLessThan(before / 4);
  }

  @Test
  void aLongReadLeavesTheNetworkThreadAndOnlyAFewMayWait() {
    ReadQueues queues = new ReadQueues(host);
    List<CompletableFuture<String>> admitted = new ArrayList<>();
    for (int reader = 0; reader < 100; reader++) {
      CompletableFuture<String> answer = new CompletableFuture<>();
      try {
        queues.answer(READER, budget -> readRows(budget, 3000), answer);
        admitted.add(answer);
      } catch (Refused refusal) {
        assertThat(refusal).hasMessage(StoreApi.TOO_MANY_LONG_READS);
      }
    }
    CompletableFuture<String> cheap = new CompletableFuture<>();
    queues.answer(READER, budget -> readRows(budget, 3), cheap);
    CompletableFuture<String> wide = new CompletableFuture<>();
    queues.answer(READER, budget -> readRows(budget, 100), wide);

    assertThat(cheap).isCompletedWithValue("3 rows");
    assertThat(admitted).hasSize(16).noneMatch(CompletableFuture::isDone);
    world.runFor(Duration.ofMillis(500));
    assertThat(wide).isCompletedWithValue("100 rows");
    assertThat(admitted).allMatch(answer -> answer.join().equals("3000 rows"));
  }

  @Test
  void manyFollowersOfManyStarsAreServedTogether() {
    ReadQueues queues = new ReadQueues(host);
    var answers = LongStream.range(0, 100).mapToObj(feed -> start(queues, feed, 300)).toList();
    world.runFor(Duration.ofMillis(500));
    assertThat(answers).allMatch(answer -> answer.join().equals("300 rows"));
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 3000})
  void oneFeedsReadersLeaveRoomAndTurnsForOthers(int rows) {
    ReadQueues queues = new ReadQueues(host);
    var heavy = LongStream.range(0, 500).mapToObj(_ -> start(queues, READER, rows)).toList();
    CompletableFuture<String> other = start(queues, READER + 1, rows);
    world.runUntil(other::isDone, Duration.ofSeconds(1));

    assertThat(other).isCompletedWithValue(rows + " rows");
    assertThat(heavy)
        .filteredOn(answer -> answer.state() == Future.State.SUCCESS)
        .hasSizeLessThan(3);
  }

  private static CompletableFuture<String> start(ReadQueues queues, long feed, int rows) {
    CompletableFuture<String> answer = new CompletableFuture<>();
    try {
      queues.answer(feed, budget -> readRows(budget, rows), answer);
    } catch (Refused refusal) {
      answer.completeExceptionally(refusal);
    }
    return answer;
  }

  @Test
  void aReadStopsAtItsBudget() {
    LongStream.range(0, 100).forEach(author -> post(author, 250));
    LongStream.range(0, 100).forEach(author -> add(READER, EventType.FOLLOW, author, 0));
    endStep();
    LongStream.range(0, 100).forEach(author -> add(READER, EventType.UNFOLLOW, author, 0));
    apply(true);

    assertThatThrownBy(() -> firstPage(ReadBudget.usual())).isInstanceOf(ReadBudget.Exceeded.class);
  }

  private static String readRows(ReadBudget budget, int rows) {
    budget.spendOnRows(rows);
    return rows + " rows";
  }

  private void assertEmptyAndSoonCheap(boolean isRow) {
    apply(isRow);
    for (int read = 0; read < 10; read++) {
      assertThat(firstPage(ReadBudget.unlimited())).isEmpty();
      store.forgetBefore(store.version());
      world.runFor(Duration.ofMillis(10));
    }
    assertThat(firstPage(ReadBudget.usual())).isEmpty();
    try (Snapshot snapshot = rig.newest(0)) {
      assertThat(snapshot.row(FeedTables.HOME, READER)).isEmpty();
    }
  }

  private long[] firstPage(ReadBudget budget) {
    return read(FIRST_PAGE, budget, KnownStretches.NONE).entries();
  }

  private FeedReader read(StoreApi.Stretch stretch, ReadBudget budget, KnownStretches known) {
    try (Snapshot snapshot = rig.newest(0)) {
      FeedReader reader = new FeedReader(stretch, budget, known);
      reader.addFeed(snapshot, FeedKind.HOME, READER, List.of());
      return reader;
    }
  }

  private void post(long author, int count) {
    LongStream.range(0, count).forEach(_ -> add(author, EventType.CHECKIN, 7, 0));
  }

  private void add(long actor, EventType type, long subject, long post) {
    events.add(
        new Event(actor, events.size(), EPOCH + events.size(), type, subject, post, 0, null, null));
  }

  private void endStep() {
    stepEnds.add(new Place(events.size(), 0));
  }

  private void apply(boolean isRow) {
    open(isRow);
    stepEnds.forEach(this::advanceTo);
  }

  private void open(boolean isRow) {
    endStep();
    store = isRow ? ViewsRig.rowStore(host, "rows", Tables.all(), 1000) : ViewsRig.listStore(host);
    List<Logged> east = events.stream().map(event -> new Logged(event, true)).toList();
    rig =
        new ViewsRig(
            host,
            Sharding.unsplit(1),
            List.of(east, List.of()),
            _ -> store,
            new SplittableRandom(1));
  }

  private void advanceTo(Place end) {
    rig.advance(
        0, List.of(end), new FanOutLimits(1000, 256, Long.MAX_VALUE, 0), Workspace.IN_MEMORY);
  }
}
