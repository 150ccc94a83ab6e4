package feedshift.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpHeaders;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batcher's chains, against a model of two data centers that lose their latest writes. */
class LostWritesTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noOrderOfWritesLossesAndReadsHidesALoss(boolean goesDeeper) {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      Model model = new Model();
      for (int step = 0; step < 200; step++) {
        long actor = random.nextInt(30);
        switch (random.nextInt(8)) {
          case 0 -> {
            int side = random.nextInt(2);
            model.lose(side, 1 + random.nextInt(goesDeeper ? 30 : 3), goesDeeper);
          }
          case 1, 2, 3 -> model.read(actor);
          default -> {
            List<Long> actors = random.longs(1 + random.nextInt(3), 0, 30).boxed().toList();
            model.write(random.nextInt(2), actors);
            assertThat(actors)
                .as("seed %d, step %d", seed, step)
                .allMatch(it -> !model.untold.contains(it) || model.isRefused(it))
                .allMatch(it -> model.partsOf(it).count() <= 2 + Chains.MOST_LOST);
          }
        }
      }
    }
  }

  @Test
  void aSecondRestoreWithNoWriteBetweenIsToldToo() {
    Model model = new Model();
    model.write(0, List.of(0L));
    model.write(0, List.of(0L));
    model.lose(0, 1);
    assertThat(model.read(0)).isTrue();
    model.lose(0, 2, true);
    model.write(0, List.of(0L));
    assertThat(model.read(0)).isTrue();
    model.write(0, List.of(0L));
    assertThat(model.read(0)).isFalse();
  }

  @Test
  void aForgottenActorIsToldOnce() {
    Model model = new Model();
    model.write(0, List.of(0L));
    model.write(0, crowd(1));
    model.lose(0, 2);
    model.write(0, List.of(0L));
    assertThat(model.read(0)).isTrue();
    model.write(0, List.of(0L));
    assertThat(model.read(0)).isFalse();
  }

  @Test
  void newUsersNeitherGetALossNorPushItOut() {
    Model model = new Model();
    model.write(0, crowd(1));
    model.write(0, List.of(0L));
    model.lose(0, 1);
    model.write(0, crowd(1_000_000));
    model.write(0, crowd(2_000_000));
    model.write(0, List.of(0L, 1L, 3_000_000L));
    assertThat(Stream.of(0L, 1L, 3_000_000L).map(model::read)).containsExactly(true, false, false);
  }

  @Test
  void aLossStaysPastBothBounds() {
    Model model = new Model();
    model.write(0, List.of(0L));
    model.lose(0, 1);
    for (int loss = 1; loss <= 2 * Chains.MOST_LOST; loss++) {
      model.write(0, crowd(loss * 1_000_000L));
      model.lose(0, 1);
    }
    model.write(0, List.of(0L));
    assertThat(model.read(0)).isTrue();
    model.write(0, List.of(0L));
    assertThat(model.read(0)).isFalse();
  }

  private static List<Long> crowd(long first) {
    return LongStream.range(first, first + Chain.MOST_ACTORS).boxed().toList();
  }

  /** A token is the number of a request. It includes the requests of the chains it continued. */
  private static final class Model {
    private record Write(int side, List<Long> actors, Set<Integer> includes) {}

    /** The actors who have lost a write since they were last refused. */
    final Set<Long> untold = new HashSet<>();

    private final RefusedTokens refused = new RefusedTokens();
    private final Chains chains = new Chains(refused);
    private final List<Write> writes = new ArrayList<>();
    private final Set<Integer> lost = new HashSet<>();
    private final Map<Long, String> cookies = new HashMap<>();

    /** A side calls the other's chain lost only once it holds what is left, which is then safe. */
    private final int[] mirrored = new int[2];

    private int restores;

    void write(int side, List<Long> actors) {
      Set<Integer> includes = new HashSet<>(Set.of(writes.size()));
      List<Write> heads =
          Stream.of(chains.heads().split(","))
              .filter(head -> !head.isEmpty())
              .map(head -> writes.get(Integer.parseInt(head)))
              .toList();
      String succeeded =
          IntStream.range(0, heads.size())
              .filter(i -> heads.get(i).side() == side && hasLoss(heads.get(i)))
              .mapToObj(Integer::toString)
              .collect(Collectors.joining(","));
      String fates =
          heads.stream().map(head -> fate(head, side, includes)).collect(Collectors.joining(","));
      Map<String, List<String>> headers =
          Map.of(
              Transport.SESSION_HEADER,
              List.of("" + writes.size()),
              Chains.HEADER,
              List.of(fates),
              Chains.SUCCEEDS_HEADER,
              List.of(succeeded),
              RefusedTokens.HISTORY_HEADER,
              List.of("" + restores));
      writes.add(new Write(side, actors, includes));
      Answer answer = new Answer(200, HttpHeaders.of(headers, (a, b) -> true), new byte[0]);
      cookies.putAll(chains.saved(answer, actors));
    }

    private String fate(Write head, int side, Set<Integer> includes) {
      if (hasLoss(head)) {
        if (head.side() != side) {
          mirrored[head.side()] = writes.size();
        }
        return "lost";
      }
      if (head.side() != side) {
        return "open";
      }
      includes.addAll(head.includes());
      return "continued";
    }

    /** Loses some of the side's latest requests, but none of a chain that is lost already. */
    void lose(int side, int count) {
      lose(side, count, false);
    }

    void lose(int side, int count, boolean goesDeeper) {
      int[] latest =
          IntStream.iterate(writes.size() - 1, i -> i >= 0, i -> i - 1)
              .filter(i -> writes.get(i).side() == side)
              .limit(count)
              .toArray();
      restores++;
      IntStream.of(latest)
          .takeWhile(i -> !lost.contains(i) || (goesDeeper && i >= mirrored[side]))
          .filter(i -> !lost.contains(i))
          .forEach(i -> {
            lost.add(i);
            untold.addAll(writes.get(i).actors());
          });
    }

    /** Whether it is refused. */
    boolean read(long actor) {
      if (!cookies.containsKey(actor) || !isRefused(actor)) {
        return false;
      }
      var headers = Map.of(RefusedTokens.HISTORY_HEADER, List.of("" + restores));
      refused.add(
          new HeldToken(cookies.remove(actor), actor),
          actor,
          new Answer(409, HttpHeaders.of(headers, (a, b) -> true), new byte[0]));
      untold.remove(actor);
      return true;
    }

    boolean isRefused(long actor) {
      return partsOf(actor).anyMatch(this::hasLoss);
    }

    Stream<Write> partsOf(long actor) {
      return Stream.of(cookies.get(actor).split("\\.")).map(Integer::valueOf).map(writes::get);
    }

    private boolean hasLoss(Write write) {
      return write.includes().stream().anyMatch(lost::contains);
    }
  }
}
