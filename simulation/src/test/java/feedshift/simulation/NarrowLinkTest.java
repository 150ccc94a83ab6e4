package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.KnownIssue;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Links of limited bandwidth make transfers slow, and must do no other harm. */
@SuppressWarnings("NullAway.Init") // each test starts its own cluster
class NarrowLinkTest {
  private static final long BYTES_PER_MBIT = 125_000;
  private static final Duration QUEUE = Duration.ofMillis(100);
  private static final String COUNTERS = "/v1/restaurants/" + App.RESTAURANT;

  private final SimWorld world = new SimWorld(1);
  private Cluster cluster;
  private App app;
  private long nextId;
  private long reviews;
  private boolean isWriting = true;

  /** The writes take half of the link. A queue of seconds is one that TCP cannot keep short. */
  @ParameterizedTest
  @CsvSource({
    "10, 1, 1000, 120, 100",
    "2, 2, 1000, 60, 100",
    "8, 8, 32000, 120, 100",
    "10, 3, 1000, 60, 5000"
  })
  void aShortCutHealsInTenSecondsAndNoEventCrossesTwice(
      int mbit, int partitions, int textBytes, int roundTripMs, int queueMs) {
    start(partitions, roundTripMs);
    limit(cluster.nodes(EAST), cluster.nodes(WEST), mbit, Duration.ofMillis(queueMs));
    limit(cluster.nodes(WEST), cluster.nodes(EAST), mbit, Duration.ofMillis(queueMs));
    long[] mirrored = countAnswers("mirror_pull", cluster.nodes(WEST), textBytes);
    keepWriting(mbit / 2.0, textBytes);
    world.runFor(Duration.ofSeconds(2));

    cluster.cutLink();
    world.runFor(Duration.ofSeconds(4));
    world.heal();
    List<String> flaws = watchReads(WEST);
    world.runFor(Duration.ofSeconds(10));
    assertThat(flaws).allMatch(flaw -> flaw.equals("behind"));
    flaws.clear();
    world.runFor(Duration.ofSeconds(5));

    assertThat(flaws).isEmpty();
    assertAllReviewsShow(WEST);
    assertThat(mirrored[0]).isLessThan((long) (reviews * (textBytes + 50) * 1.1));
  }

  @Test
  void aBurstIsNotTakenForAPartition() {
    start(2, 60);
    limit(cluster.nodes(EAST), cluster.nodes(WEST), 20, QUEUE);
    keepWriting(12, 1000);
    world.runFor(Duration.ofSeconds(3));
    List<String> flaws = watchReads(WEST);

    saveReviews(6000, 1000);
    world.runFor(Duration.ofSeconds(12));

    assertThat(flaws).isEmpty();
    assertAllReviewsShow(WEST);
  }

  @Test
  void aLinkThatIsTooNarrowForItsWritesStaysFullAndBothSidesServe() {
    start(2, 60);
    limit(cluster.nodes(EAST), cluster.nodes(WEST), 2, QUEUE);
    List<String> flaws = watchReads(WEST);
    keepWriting(3, 1000);

    world.runFor(Duration.ofSeconds(25));

    assertThat(flaws).containsOnly("behind");
    assertThat(app.counter(WEST, COUNTERS, "reviews")).isGreaterThan(reviews / 2);
  }

  /** The link takes over a second to give each busy connection one packet. */
  @Test
  void longTextsOfManyPartitionsCrossACrowdedLinkOnce() {
    start(8, 60);
    cluster.cutLink();
    saveReviews(24, 32_000);
    world.runFor(Duration.ofSeconds(3));
    long[] mirrored = countAnswers("mirror_pull", cluster.nodes(WEST), 32_000);
    limit(cluster.nodes(EAST), cluster.nodes(WEST), 0.3, QUEUE);

    world.heal();
    world.runFor(Duration.ofSeconds(15));

    assertThat(mirrored[0]).isBetween(10 * 32_000L, 25 * 32_000L);
    limit(cluster.nodes(EAST), cluster.nodes(WEST), 1000, QUEUE);
    assertAllReviewsShow(WEST);
  }

  @Test
  void aLinkThatDiesInATransferIsSoonTakenForAPartition() {
    start(2, 60);
    limit(cluster.nodes(EAST), cluster.nodes(WEST), 2, QUEUE);
    saveReviews(15, 32_000);
    world.runFor(Duration.ofMillis(300));

    world.partition(cluster.nodes(EAST, Role.LOG), cluster.nodes(WEST, Role.LOG));
    List<String> flaws = watchReads(WEST);
    world.runFor(Duration.ofSeconds(5));

    assertThat(flaws).containsOnly("behind");
  }

  @Test
  void theMirrorLeavesAReplicaWhoseWayAloneIsNarrow() {
    start(2, 60);
    keepWriting(8, 1000);
    List<String> flaws = watchReads(WEST);
    for (int source : cluster.nodes(EAST, Role.LOG)) {
      limit(new int[] {source}, cluster.nodes(WEST), 1, QUEUE);
      world.runFor(Duration.ofSeconds(8));
      limit(new int[] {source}, cluster.nodes(WEST), 1000, QUEUE);
    }

    assertThat(flaws).isEmpty();
  }

  @Test
  void aRefillTakesLittleLongerThanItsBytes() {
    start(3, 60);
    for (int batch = 0; batch < 3; batch++) {
      long first = batch * 20L;
      app.save(WEST, App.each(first, 20, id -> app.review(id, id, "x".repeat(25_000))));
    }
    world.runFor(Duration.ofSeconds(5));
    int[] lost = cluster.nodes(WEST);
    cluster.kill(lost);
    Arrays.stream(lost).forEach(node -> world.disk(node).wipe());
    limit(cluster.nodes(EAST), lost, 0.6, QUEUE);
    long[] copied = countAnswers("mirror_pull_back", lost, 0);
    cluster.start(lost);
    world.runFor(Duration.ofSeconds(2));

    cluster.refill(WEST);
    cluster.awaitReady(Duration.ofSeconds(50));

    assertThat(app.counter(WEST, COUNTERS, "reviews")).isEqualTo(60);
    assertThat(copied[0]).isLessThan(1_600_000);
  }

  @Test
  void anEmptiedLogNodeCopiesOverItsNarrowLink() {
    start(2, 60);
    saveReviews(150, 32_000);
    saveReviews(150, 32_000);
    int emptied = cluster.nodes(EAST, Role.LOG)[2];
    cluster.kill(emptied);
    world.disk(emptied).wipe();
    limitInbound(emptied, 4);
    long[] copied = countAnswers("raft.copy", new int[] {emptied}, 0);

    cluster.start(emptied);
    cluster.awaitReady(Duration.ofSeconds(30));

    assertThat(copied[0]).isLessThan(10_000_000);
  }

  @Test
  void aListNodeReplaysOverItsNarrowLink() {
    start(2, 60);
    saveReviews(150, 32_000);
    saveReviews(150, 32_000);
    // The replay reaches to the visible cut, which must hold them all.
    world.runFor(Duration.ofSeconds(1));
    int list = cluster.nodes(EAST, Role.LIST)[0];
    cluster.kill(list);
    limitInbound(list, 4);
    long[] fetched = countAnswers("changes", new int[] {list}, 1000);

    cluster.start(list);
    world.runFor(Duration.ofSeconds(25));

    assertAllReviewsShow(EAST);
    assertThat(fetched[0]).isBetween(9_600_000L, 10_500_000L);
  }

  @Test
  void aListNodeBehindANarrowLinkCatchesUpWithLiveEvents() {
    start(2, 60);
    int list = cluster.nodes(EAST, Role.LIST)[0];
    limitInbound(list, 10);
    keepWriting(6, 1000);
    world.runFor(Duration.ofSeconds(2));

    world.pause(list);
    world.runFor(Duration.ofSeconds(2));
    world.resume(list);
    world.runFor(Duration.ofSeconds(8));
    List<String> flaws = watchReads(EAST);
    long before = reviews;
    world.runFor(Duration.ofSeconds(25));

    assertThat(flaws).isEmpty();
    assertThat(reviews - before).as("writes that were taken").isGreaterThan(18_000);
    assertAllReviewsShow(EAST);
  }

  /** An open bug: its two copies need under 6 s on the leader's link, and a client waits 8 s. */
  @Test
  @ExpectedToFail(withExceptions = KnownIssue.class)
  void aWriteOfAMegabyteIsSavedInTimeOverTheLogNodesNarrowLinks() {
    start(1, 60);
    int[] logs = cluster.nodes(EAST, Role.LOG);
    Arrays.stream(logs).forEach(log -> limit(new int[] {log}, cluster.all(), 3, QUEUE));
    List<Integer> statuses = new ArrayList<>();

    cluster.send(
        app.gateway(EAST),
        App.write(newReviews(31, 32_000)),
        reply -> statuses.add(reply.status()));
    world.runFor(Duration.ofSeconds(8));

    KnownIssue.unless(statuses.equals(List.of(200)), "the answers are " + statuses);
  }

  private void start(int partitions, int roundTripMs) {
    Shape plain = Shape.plain(128 << 20);
    Shape shape =
        new Shape(
            partitions,
            plain.shards(),
            plain.logNodes(),
            plain.rowNodes(),
            plain.listNodes(),
            plain.sharesProcesses(),
            plain.cores(),
            plain.heapBytes(),
            100,
            Duration.ofMillis(roundTripMs),
            plain.workerDelay(),
            plain.backgroundDelay());
    cluster = new Cluster(world, shape, new Diary(world));
    app = new App(cluster);
  }

  private void limit(int[] from, int[] to, double mbit, Duration queue) {
    world.setBandwidth(from, to, (long) (mbit * BYTES_PER_MBIT), queue);
  }

  private void limitInbound(int node, double mbit) {
    limit(cluster.nodes(EAST), new int[] {node}, mbit, QUEUE);
  }

  /** Sums the sizes of a method's messages to some nodes, but for those under a size. */
  private long[] countAnswers(String method, int[] to, int leastBytes) {
    long[] sum = {0};
    world.setTap((_, receiver, name, bytes) -> {
      if (name.equals(method) && bytes >= leastBytes && Arrays.binarySearch(to, receiver) >= 0) {
        sum[0] += bytes;
      }
    });
    return sum;
  }

  private List<String> newReviews(int count, int textBytes) {
    String text = "x".repeat(textBytes);
    return IntStream.range(0, count)
        .mapToObj(_ -> app.review(world.random().nextInt(1000), nextId++, text))
        .toList();
  }

  private void saveReviews(int count, int textBytes) {
    app.save(EAST, newReviews(count, textBytes));
    reviews += count;
  }

  /** Small writes in the east, which no flow control slows for the west's sake. */
  private void keepWriting(double mbit, int textBytes) {
    if (!isWriting) {
      return;
    }
    int count = Math.max(1, 4000 / textBytes);
    cluster.send(
        app.gateway(EAST),
        App.write(newReviews(count, textBytes)),
        reply -> reviews += reply.status() == 200 ? count : 0);
    double seconds = count * textBytes / (mbit * BYTES_PER_MBIT);
    world.after(Duration.ofNanos((long) (seconds * 1e9)), () -> keepWriting(mbit, textBytes));
  }

  /** Collects the reads that fail, or are marked as behind. */
  private List<String> watchReads(Dc dc) {
    List<String> flaws = new ArrayList<>();
    var _ =
        app.watch(
            dc,
            COUNTERS + "/counters",
            (reply, _) -> {
              if (reply.status() != 200) {
                flaws.add(reply.text());
              } else if (reply.headerMap().containsKey("Feedshift-Behind")) {
                flaws.add("behind");
              }
            });
    return flaws;
  }

  private void assertAllReviewsShow(Dc dc) {
    isWriting = false;
    world.runFor(Duration.ofSeconds(3));
    assertThat(app.once(dc, App.read(COUNTERS + "/counters")).json().path("reviews").asLong())
        .isEqualTo(reviews);
  }
}
