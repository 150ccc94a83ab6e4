package feedshift.store.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.FlowApi.Pace;
import feedshift.core.api.FlowApi.PaceBounds;
import feedshift.core.api.LogApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import feedshift.simhost.SimWorld;
import feedshift.views.sort.Scratch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nine row nodes replay one partition. Each holds a third of the shards. A chunk is one event. */
class RelaysTest {
  private static final int LOG_NODES = 3;
  private static final int ROW_NODES = 9;
  private static final int SHARDS = 3;
  private static final int ODD = 4;
  private static final long CHUNKS = 1000;
  private static final int SLICE_BYTES = 100;
  private static final long ONE_COPY = CHUNKS * SHARDS * SLICE_BYTES;

  /** With a node gone, substitutes relay its chunks. */
  private static final long WITHOUT_ONE_RELAY = ONE_COPY * 102 / 100;

  private final SimWorld world = new SimWorld(1);
  private final Layout layout =
      new Layout(
          new ClusterConfig(
              1,
              "app",
              "admin",
              "secret",
              1,
              SHARDS,
              3,
              20,
              0,
              0,
              IntStream.range(0, LOG_NODES + ROW_NODES).mapToObj(RelaysTest::node).toList()));

  private final Replay[] replays = new Replay[ROW_NODES];
  private final long[] sentBy = new long[LOG_NODES];
  private Duration logDelay = Duration.ofMillis(100);
  private BiPredicate<Integer, Long> isDamaged = (_, _) -> false;
  private final List<Long> derived = new ArrayList<>();
  private @Nullable PaceBounds pace;
  private long askedForEvents;
  private int slowFollower = -1;
  private IntPredicate declines = _ -> false;

  /** What each log node says that its machine can spare. */
  private double @Nullable [] sparePaces;

  private int deriving;
  private int mostAtOnce;
  private final int[] wholeChunksOf = new int[LOG_NODES + ROW_NODES];
  private int mostWholeAtOnce;

  RelaysTest() {
    world.setMachine(2, 12 * 30 * SHARDS * SLICE_BYTES); // a relay has room for 30 chunks
    for (int node = 0; node < LOG_NODES; node++) {
      int replica = node;
      world.host(node).serve(LogApi.CHANGES, (caller, query) -> derive(caller, replica, query));
    }
    for (int node = 0; node < ROW_NODES; node++) {
      boot(node);
    }
  }

  @Test
  void eachChunkLeavesTheLogOnceAndManyAreOnTheirWay() {
    startAll();
    assertThat(await(all())).isLessThan(Duration.ofSeconds(12));
    assertEachChunkWasDerivedOnce();
    assertThat(sentBy[0]).as("by the leader").isZero();
    assertThat(mostAtOnce).isGreaterThanOrEqualTo(12);
  }

  @Test
  void relaysWithLittleMemoryFetchFewChunksAtOnce() {
    world.setMachine(2, 12 * 2 * SHARDS * SLICE_BYTES);
    IntStream.range(2, ROW_NODES).forEach(node -> world.kill(LOG_NODES + node));
    for (int node = 0; node < 2; node++) {
      world.kill(LOG_NODES + node);
      boot(node);
    }
    List<Replay> two = all().subList(0, 2);
    two.forEach(replay -> replay.start(100));
    await(two);
    assertThat(mostWholeAtOnce).isEqualTo(2);
  }

  @Test
  void aThrottledReplayHasTheLogDeriveEachChunkOnceAndAtItsPace() {
    pace = new PaceBounds(0, 0.5);
    logDelay = Duration.ofMillis(10);
    startAll();
    await(all());
    assertEachChunkWasDerivedOnce();
    assertThat(mostAtOnce).isOne();
  }

  @Test
  void inAShortReplayTheSecondTeamReadsAnotherReplicaThanTheRest() {
    declines = _ -> true;
    all().forEach(replay -> replay.relays.prepareFor(CHUNKS));
    startAll();
    await(all());
    assertSent(ONE_COPY * 201 / 100);
    for (int node = 0; node < ROW_NODES; node++) {
      assertThat(replays[node].sources).containsOnly(node % 3 == 1 ? 1 : 2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSlowFollowersChunksPassToTheOther(int follower) {
    slowFollower = follower;
    startAll();
    await(all());
    assertEachChunkWasDerivedOnce();
    assertThat(sentBy[follower]).isLessThan(ONE_COPY / 5);
    assertThat(sentBy[0]).as("by the leader").isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aBusyFollowersChunksPassToTheOtherThoughItAnswersAsFast(int follower) {
    sparePaces =
        IntStream.range(0, LOG_NODES).mapToDouble(it -> it == follower ? 0.2 : 0.5).toArray();
    startAll();
    await(all());
    assertEachChunkWasDerivedOnce();
    assertThat(sentBy[follower]).isBetween(ONE_COPY / 50, ONE_COPY / 10);
    assertThat(sentBy[0]).as("by a node that only leads").isZero();
  }

  @Test
  void aLeaderThatIsKnownToBeIdleRelievesBusyFollowers() {
    sparePaces = new double[] {0.5, 0.2, 0.2};
    declines = replica -> replica != 0;
    startAll();
    world.runUntil(() -> sentBy[0] > 0, Duration.ofSeconds(1));
    declines = _ -> false;
    await(all());
    assertThat(sentBy[0]).isGreaterThan(ONE_COPY * 2 / 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aFrozenFollowerIsNotWaitedForAgainAndAgain(int follower) {
    world.pause(follower);
    startAll();
    assertThat(await(all())).isLessThan(Duration.ofSeconds(45));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void chunksThatAFollowerDeclinesComeFromTheOtherUntilItTakesThemAgain(int follower) {
    declines = replica -> replica == follower;
    startAll();
    world.runFor(Duration.ofSeconds(3));
    assertThat(sentBy[follower]).isZero();
    declines = _ -> false;
    assertThat(await(all())).isLessThan(Duration.ofSeconds(7));
    assertEachChunkWasDerivedOnce();
    assertThat(sentBy[follower]).isGreaterThan(ONE_COPY / 5);
    assertThat(sentBy[0]).as("by the leader").isZero();
  }

  @Test
  void theLeaderSendsWhatBothFollowersDecline() {
    declines = replica -> replica != 0;
    startAll();
    await(all());
    assertEachChunkWasDerivedOnce();
    assertThat(sentBy[1] + sentBy[2]).isZero();
  }

  @Test
  void theFollowersMustSendWhatAllReplicasDecline() {
    declines = _ -> true;
    startAll();
    assertThat(await(all())).isLessThan(Duration.ofSeconds(12));
    assertEachChunkWasDerivedOnce();
    assertThat(sentBy[0]).as("by the leader").isZero();
  }

  @Test
  void theOnlyReplicaThatIsUpMustSendWhatItDeclines() {
    declines = _ -> true;
    world.kill(0);
    world.kill(2);
    startAll();
    await(all());
  }

  @Test
  void relaysOfferToDeriveEveryChunk() {
    all().forEach(replay -> replay.relays.deriveOn(Runnable::run));
    startAll();
    await(all());
    assertThat(askedForEvents).isGreaterThanOrEqualTo(CHUNKS);
  }

  @Test
  void nobodyWaitsForASlowNodeAndItsPartsAreKeptForIt() {
    replays[ODD].keepTime = Duration.ofMillis(30);
    startAll();
    assertThat(await(allButOdd())).isLessThan(Duration.ofSeconds(9));
    await(all());
    assertSent(ONE_COPY * 101 / 100);
    assertThat(filesForTrailingNodes()).isNotEmpty();
    world.runFor(Duration.ofSeconds(11));
    assertThat(filesForTrailingNodes()).isEmpty();
  }

  @Test
  void nobodyWaitsForSeveralSlowNodes() {
    List<Replay> slow = all().subList(0, 4);
    IntStream.range(0, 4)
        .forEach(node -> slow.get(node).keepTime = Duration.ofMillis(15 + 9 * node));
    startAll();
    assertThat(await(all().subList(4, ROW_NODES))).isLessThan(Duration.ofSeconds(9));
    await(slow);
    assertSent(ONE_COPY * 101 / 100);
  }

  @Test
  void aSlowNodeTurnsToTheLogIfTheRelaysDisksAreFull() {
    replays[ODD].keepTime = Duration.ofMillis(30);
    startAll();
    world.runFor(Duration.ofSeconds(5));
    IntStream.range(0, ROW_NODES).forEach(node -> world.disk(LOG_NODES + node).setCapacity(0));
    assertThat(await(allButOdd())).isLessThan(Duration.ofSeconds(4));
    await(all());
    assertThat(Arrays.stream(sentBy).sum()).isBetween(ONE_COPY * 101 / 100, 2 * ONE_COPY);
  }

  /** Relaying is half of a node's work, as at full scale. Waiting for this one would take 40 s. */
  @Test
  void aNodeAtHalfSpeedLeavesItsRelayingToTheOthers() {
    for (Replay replay : replays) {
      replay.keepTime = Duration.ofMillis(replay.equals(replays[ODD]) ? 20 : 10);
      replay.relayTime = replay.keepTime.multipliedBy(ROW_NODES);
    }
    startAll();
    assertThat(await(all())).isLessThan(Duration.ofSeconds(27));
    assertSent(ONE_COPY * 102 / 100);
  }

  @Test
  void aChunkThatIsDamagedOnItsWayIsFetchedAgain() {
    isDamaged = (replica, chunk) -> replica != 0 && chunk % 100 == 7;
    startAll();
    await(all());
  }

  @Test
  void aChunkThatIsDamagedAtItsRelayIsFetchedFromTheLog() {
    replays[ODD].spoilsHeaders = true;
    replays[ODD].start(CHUNKS);
    world.runFor(Duration.ofSeconds(1));
    allButOdd().forEach(replay -> replay.start(CHUNKS));
    await(all());
  }

  @Test
  void aVerySlowNodeIsLeftBehind() {
    replays[ODD].keepTime = Duration.ofSeconds(1);
    startAll();
    assertThat(await(allButOdd())).isLessThan(Duration.ofSeconds(30));
    assertSent(WITHOUT_ONE_RELAY);
    replays[ODD].keepTime = Duration.ZERO;
    await(all());
    assertSent(WITHOUT_ONE_RELAY + ONE_COPY / 2);
  }

  @Test
  void aNodeThatDiesAndComesBackHoldsNobodyUp() {
    startAll();
    world.runFor(Duration.ofSeconds(2));
    world.kill(LOG_NODES + ODD);
    world.runFor(Duration.ofSeconds(3));
    boot(ODD);
    replays[ODD].start(CHUNKS);
    assertThat(await(allButOdd())).isLessThan(Duration.ofSeconds(12));
    await(all());
    assertSent(WITHOUT_ONE_RELAY + ONE_COPY / 2);
  }

  @Test
  void aNodeThatBeginsLongAfterTheOthersFetchesLittleButItsOwnShards() {
    replays[ODD].keepTime = Duration.ofMillis(10);
    allButOdd().forEach(replay -> replay.start(CHUNKS));
    world.runFor(Duration.ofSeconds(7));
    replays[ODD].start(CHUNKS);
    await(all());
    assertSent(ONE_COPY + ONE_COPY * 4 / 10);
  }

  @Test
  void aFrozenNodeIsWaitedForOnce() {
    startAll();
    world.runFor(Duration.ofSeconds(2));
    world.pause(LOG_NODES + ODD);
    assertThat(await(allButOdd())).isLessThan(Duration.ofSeconds(16));
    assertSent(WITHOUT_ONE_RELAY);
    world.resume(LOG_NODES + ODD);
    await(all());
  }

  @Test
  void aNodeThatStallsAgainAndAgainIsSoonLeftOut() {
    startAll();
    stallOdd();
    assertThat(await(allButOdd())).isLessThan(Duration.ofSeconds(25));
  }

  private void stallOdd() {
    world.after(Duration.ofMillis(100), () -> world.pause(LOG_NODES + ODD));
    world.after(
        Duration.ofMillis(1600),
        () -> {
          world.resume(LOG_NODES + ODD);
          stallOdd();
        });
  }

  @Test
  void aNodeWhoseLoopHangsOnItsDiskIsWaitedForOnce() {
    startAll();
    world.runFor(Duration.ofSeconds(2));
    world.disk(LOG_NODES + ODD).setHung(true);
    replays[ODD].loop.execute(world.disk(LOG_NODES + ODD)::sync);
    assertThat(await(allButOdd())).isLessThan(Duration.ofSeconds(16));
    assertSent(WITHOUT_ONE_RELAY);
  }

  @Test
  void aNodeThatIsCutOffFromTheLogHoldsNobodyUp() {
    startAll();
    world.runFor(Duration.ofSeconds(2));
    world.partition(new int[] {LOG_NODES + ODD}, IntStream.range(0, LOG_NODES).toArray());
    assertThat(await(allButOdd())).isLessThan(Duration.ofSeconds(25));
    assertSent(WITHOUT_ONE_RELAY);
    world.heal();
    await(all());
  }

  @Test
  void aNodeThatDoesNotReplayIsNotWaitedFor() {
    allButOdd().forEach(replay -> replay.start(CHUNKS));
    assertThat(await(allButOdd())).isLessThan(Duration.ofSeconds(12));
    assertSent(WITHOUT_ONE_RELAY);
  }

  @Test
  void aNodeThatStartsASecondLateFallsIn() {
    allButOdd().forEach(replay -> replay.start(CHUNKS));
    world.runFor(Duration.ofSeconds(1));
    replays[ODD].start(CHUNKS);
    await(all());
    assertSent(ONE_COPY * 105 / 100);
  }

  @Test
  void aPauseOfTheMoveLeavesThemInStep() {
    startAll();
    world.runFor(Duration.ofSeconds(2));
    for (Replay replay : replays) {
      replay.isPaused = true;
      world.runFor(Duration.ofMillis(30));
    }
    world.runFor(Duration.ofSeconds(30));
    for (Replay replay : replays) {
      replay.resume();
      world.runFor(Duration.ofMillis(30));
    }
    await(all());
    assertSent(ONE_COPY * 11 / 10);
  }

  @Test
  void aLogThatIsSlowerThanARelaysPatienceIsNotAskedTwice() {
    logDelay = RelayedChunks.PATIENCE.plusSeconds(1);
    startAll();
    await(all());
    assertSent(ONE_COPY * 101 / 100);
  }

  @Test
  void nodesMayAimAtDifferentCuts() {
    IntStream.range(0, ROW_NODES).forEach(node -> replays[node].start(CHUNKS - 3L * node));
    assertThat(await(all())).isLessThan(Duration.ofSeconds(12));
    assertSent(ONE_COPY * 105 / 100);
  }

  private List<String> filesForTrailingNodes() {
    return IntStream.range(0, ROW_NODES)
        .mapToObj(node -> world.disk(LOG_NODES + node).folder("scratch").list())
        .flatMap(List::stream)
        .toList();
  }

  private void startAll() {
    all().forEach(replay -> replay.start(CHUNKS));
  }

  private List<Replay> all() {
    return List.of(replays);
  }

  private List<Replay> allButOdd() {
    return all().stream().filter(replay -> !replay.equals(replays[ODD])).toList();
  }

  private Duration await(List<Replay> some) {
    long began = world.nanoTime();
    world.runUntil(() -> some.stream().allMatch(replay -> replay.isDone), Duration.ofMinutes(10));
    for (Replay replay : some) {
      assertThat(replay.received).isEqualTo(LongStream.range(0, replay.end).boxed().toList());
    }
    return Duration.ofNanos(world.nanoTime() - began);
  }

  private void assertEachChunkWasDerivedOnce() {
    // Every node asks for the first chunk before it knows of any relay's progress.
    assertThat(derived.stream().filter(chunk -> chunk > 0))
        .containsExactlyInAnyOrderElementsOf(LongStream.range(1, CHUNKS).boxed().toList());
    assertSent(ONE_COPY + SHARDS * SLICE_BYTES * 2);
  }

  private void assertSent(long most) {
    assertThat(Arrays.stream(sentBy).sum()).isLessThanOrEqualTo(most);
  }

  private void boot(int node) {
    world.boot(LOG_NODES + node, host -> replays[node] = new Replay(host, node % SHARDS));
    world.runFor(Duration.ofMillis(1));
  }

  private CompletableFuture<LogApi.Changes> derive(
      int caller, int replica, LogApi.ChangesQuery query) {
    if (query.pace() != null && deriving > 0) {
      // A paced log node takes one chunk at a time here, and has the other callers ask again.
      return CompletableFuture.failedFuture(new Refused(Refused.Reason.OVERLOADED, "paced"));
    }
    if (query.mayBeDeclined() && declines.test(replica)) {
      return CompletableFuture.failedFuture(new Refused(Refused.Reason.NOT_READY, "slow"));
    }
    long from = query.from().east();
    derived.add(from);
    if (query.shards().length == SHARDS) {
      Replay relay = replays[caller - LOG_NODES];
      var _ = relay.work(relay.relayTime);
    }
    int whole = query.shards().length == SHARDS ? 1 : 0;
    wholeChunksOf[caller] += whole;
    mostWholeAtOnce = Math.max(mostWholeAtOnce, wholeChunksOf[caller]);
    askedForEvents += query.takesEvents() ? 1 : 0;
    sentBy[replica] += (long) query.shards().length * SLICE_BYTES;
    mostAtOnce = Math.max(mostAtOnce, ++deriving);
    CompletableFuture<LogApi.Changes> answer = new CompletableFuture<>();
    world.after(
        logDelay.multipliedBy(replica == slowFollower ? 6 : 1),
        () -> {
          deriving--;
          wholeChunksOf[caller] -= whole;
          var changes =
              new LogApi.Changes(
                      place(from + 1),
                      new byte[1],
                      Arrays.stream(query.shards())
                          .mapToObj(shard ->
                              Arrays.copyOf(new byte[] {(byte) shard, (byte) from}, SLICE_BYTES))
                          .toList(),
                      LongStream.rangeClosed(from + 2, Math.min(query.to().east(), from + 13))
                          .mapToObj(RelaysTest::place)
                          .toList(),
                      replica)
                  .withChecksums();
          if (isDamaged.test(replica, from)) {
            changes.shards().forEach(slice -> slice[1]++);
          }
          answer.complete(
              sparePaces == null
                  ? changes
                  : changes.at(new Pace(sparePaces[replica], replica, Pace.PROCESSORS)));
        });
    return answer;
  }

  private final class Replay implements PartitionFetch.Owner {
    final Loop loop;
    final Relays relays;
    final int shard;
    final List<Long> received = new ArrayList<>();
    final List<Integer> sources = new ArrayList<>();
    final List<Runnable> held = new ArrayList<>();
    Duration keepTime = Duration.ZERO;

    /** What a chunk that it relays takes from its time for keeping. */
    Duration relayTime = Duration.ZERO;

    long busyUntil;
    long end;
    boolean isPaused;

    /** Its memory is bad, and so are the chunks that it keeps for others. */
    boolean spoilsHeaders;

    boolean isDone;

    Replay(Host host, int shard) {
      this.shard = shard;
      loop = host.newLoop("store");
      LogClient log = new LogClient(loop, layout, host.node());
      log.repeatAt(() -> pace);
      relays = new Relays(host, loop, layout, log, () -> 2);
      relays.spillTo(new Scratch(host.disk().folder("scratch")), host.workers());
    }

    void start(long chunks) {
      end = chunks;
      loop.execute(new PartitionFetch(this, 0, place(0), place(end), 12, Long.MAX_VALUE)::start);
    }

    void resume() {
      isPaused = false;
      held.forEach(loop::execute);
    }

    @Override
    public void ask(
        int partition, LogApi.Place from, Consumer<LogApi.Changes> onChanges, Runnable onGivenUp) {
      relays.fetch(
          new LogApi.ChangesQuery(0, from, place(end), new int[] {shard}, true).at(pace),
          () -> true,
          onChanges,
          onGivenUp);
    }

    @Override
    public void keep(int partition, LogApi.Changes changes, Runnable then) {
      long chunk = changes.reached().east() - 1;
      assertThat(changes.shards().getFirst()).startsWith((byte) shard, (byte) chunk);
      if (spoilsHeaders) {
        changes.headers()[0] = 1;
      } else {
        assertThat(changes.headers()).containsOnly(0);
      }
      received.add(chunk);
      sources.add(changes.replica());
      loop.schedule(work(keepTime), then);
    }

    /** Returns when that work ends, after all that is queued. */
    Duration work(Duration time) {
      busyUntil = Math.max(busyUntil, world.nanoTime()) + time.toNanos();
      return Duration.ofNanos(busyUntil - world.nanoTime());
    }

    @Override
    public boolean hasEnough() {
      return false;
    }

    @Override
    public boolean holds(Runnable retry) {
      return isPaused && held.add(retry);
    }

    @Override
    public void fetched() {
      isDone = true;
    }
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
