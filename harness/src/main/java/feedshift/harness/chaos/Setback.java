package feedshift.harness.chaos;

import feedshift.harness.ClusterFile;
import feedshift.harness.LocalCluster;
import feedshift.harness.RunFailed;
import feedshift.harness.Threads;
import feedshift.harness.history.Call;
import feedshift.harness.history.Exchange;
import feedshift.harness.history.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.json.JsonMapper;

/**
 * A data center that restarts on old disks during a partition. It must answer nothing until an
 * operator vouches for it, and what it acknowledges then must survive its refill.
 */
final class Setback {
  private static final Duration SERVING_TIME = Duration.ofSeconds(4);
  private static final int MOST_ATTEMPTS = 100;

  private final Recorder recorder;
  private final long vouchedAt;
  private final List<Call> acknowledged;

  private Setback(Recorder recorder, long vouchedAt, List<Call> acknowledged) {
    this.recorder = recorder;
    this.vouchedAt = vouchedAt;
    this.acknowledged = acknowledged;
  }

  /** Starts the data center's nodes, lets them take writes for a while, and kills them. */
  static Setback goOn(
      LocalCluster cluster, Nodes nodes, Recorder recorder, List<ClusterFile.Node> all) {
    String dc = all.getFirst().dc();
    long start = recorder.now();
    nodes.start(all);
    if (!answeredSince(recorder, dc, start).isEmpty()) {
      throw new RunFailed("the " + dc + " answered from old disks that nobody had vouched for");
    }
    long vouchedAt = recorder.now();
    cluster.run("vouch", "--dc=" + dc, List.of());
    Threads.sleep(SERVING_TIME);
    nodes.kill(all);
    return new Setback(
        recorder,
        vouchedAt,
        answeredSince(recorder, dc, start).stream().filter(Call::isWrite).toList());
  }

  long vouchedAt() {
    return vouchedAt;
  }

  private static List<Call> answeredSince(Recorder recorder, String dc, long start) {
    return recorder.history().exchanges().stream()
        .filter(exchange -> exchange.start() >= start && exchange.reply().status() == 200)
        .map(Exchange::call)
        .filter(call -> call.dc() == Call.DATA_CENTERS.indexOf(dc))
        .toList();
  }

  /** Sends each write again, which must save nothing. Returns how many there were. */
  int requireKept() {
    for (Call write : acknowledged) {
      Map<String, String> type =
          Map.of("content-type", Objects.requireNonNull(write.headers().get("content-type")));
      Call again = new Call(write.dc(), write.path(), write.body(), type, null, false);
      Reply reply = recorder.send(again).reply();
      for (int attempt = 0; reply.isUnknown() && attempt < MOST_ATTEMPTS; attempt++) {
        Threads.sleep(Duration.ofMillis(100));
        reply = recorder.send(again).reply();
      }
      if (reply.status() != 200
          || JsonMapper.shared().readTree(reply.body()).required("saved").asInt() > 0) {
        throw new RunFailed("the refill lost %s: %s".formatted(write.body(), reply.body()));
      }
    }
    return acknowledged.size();
  }
}
