package feedshift.store;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.ClusterConfig;
import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.core.LogApi;
import feedshift.core.Role;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelaysTest {
  private static final int LOG_NODES = 3;
  private static final int ROW_NODES = 6;
  private static final long CHUNKS = 40;

  private final SimWorld world = new SimWorld(1);
  private final Layout layout =
      new Layout(
          new ClusterConfig(
              1,
              "app",
              "admin",
              "secret",
              1,
              ROW_NODES,
              3,
              20,
              0,
              0,
              IntStream.range(0, LOG_NODES + ROW_NODES).mapToObj(RelaysTest::node).toList()));

  /** For each replica, the start of each chunk that it was asked for. A chunk is one event long. */
  private final List<List<Long>> derived =
      Stream.<List<Long>>generate(ArrayList::new).limit(LOG_NODES).toList();

  private final int[] deriving = new int[LOG_NODES];
  private final int[] mostAtOnce = new int[LOG_NODES];

  @ParameterizedTest
  @CsvSource({"1, 3", "0.5, 1"})
  void eachFollowerDerivesEachChunkOnceAndSeveralAtATimeUnlessThrottled(double pace, int atOnce) {
    for (int node = 0; node < LOG_NODES; node++) {
      int replica = node;
      world.host(node).serve(LogApi.CHANGES, (_, query) -> deriveSlowly(replica, query));
    }
    List<List<Long>> received = new ArrayList<>();
    for (int shard = 0; shard < ROW_NODES; shard++) {
      received.add(startReplay(shard, pace));
    }
    world.runUntil(
        () -> received.stream().allMatch(chunks -> chunks.size() == CHUNKS), Duration.ofMinutes(1));

    List<Long> all = LongStream.range(0, CHUNKS).boxed().toList();
    assertThat(received).containsOnly(all);
    assertThat(derived.get(1)).containsExactlyInAnyOrderElementsOf(all);
    assertThat(derived.get(2)).containsExactlyInAnyOrderElementsOf(all);
    assertThat(mostAtOnce).containsExactly(0, atOnce, atOnce);
  }

  private CompletableFuture<LogApi.Changes> deriveSlowly(int replica, LogApi.ChangesQuery query) {
    long from = query.from().east();
    derived.get(replica).add(from);
    mostAtOnce[replica] = Math.max(mostAtOnce[replica], ++deriving[replica]);
    CompletableFuture<LogApi.Changes> answer = new CompletableFuture<>();
    world.after(
        Duration.ofMillis(100),
        () -> {
          deriving[replica]--;
          answer.complete(
              new LogApi.Changes(
                  place(from + 1),
                  new byte[0],
                  Arrays.stream(query.shards())
                      .mapToObj(shard -> new byte[] {(byte) shard, (byte) from})
                      .toList(),
                  LongStream.rangeClosed(from + 2, Math.min(CHUNKS, from + 3))
                      .mapToObj(RelaysTest::place)
                      .toList(),
                  replica));
        });
    return answer;
  }

  /** Returns the list to which the node adds each chunk that it gets. */
  private List<Long> startReplay(int shard, double pace) {
    Host host = world.host(LOG_NODES + shard);
    Loop loop = host.newLoop("store");
    Throttle throttle = new Throttle(host);
    throttle.setPace(pace, false);
    Relays relays =
        new Relays(host, loop, layout, new LogClient(loop, layout, host.node()), throttle, () -> 2);
    List<Long> received = new ArrayList<>();
    world.after(
        Duration.ofSeconds(1), () -> loop.execute(() -> fetch(relays, shard, place(0), received)));
    return received;
  }

  private static void fetch(Relays relays, int shard, LogApi.Place from, List<Long> received) {
    relays.fetch(
        new LogApi.ChangesQuery(0, from, place(CHUNKS), new int[] {shard}, true),
        () -> true,
        changes -> {
          assertThat(changes.shards().getFirst()[0]).isEqualTo((byte) shard);
          // The second team's chunks never come from the replica of the other two.
          assertThat(changes.replica()).isEqualTo(shard % 3 == 1 ? 1 : 2);
          received.add((long) changes.shards().getFirst()[1]);
          if (changes.reached().east() < CHUNKS) {
            fetch(relays, shard, changes.reached(), received);
          }
        },
        () -> {});
  }

  private static LogApi.Place place(long east) {
    return new LogApi.Place(east, 0);
  }

  private static ClusterConfig.Node node(int number) {
    List<Role> roles = List.of(number < LOG_NODES ? Role.LOG : Role.ROW);
    return new ClusterConfig.Node(
        "n" + number, Dc.EAST, roles, "localhost", number, 0, null, "n" + number, 2, 256, 0);
  }
}
