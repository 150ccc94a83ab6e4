package feedshift.gateway.export;

import feedshift.core.api.DcState;
import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Place;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.routing.LogPoll;
import feedshift.runtime.Bytes;
import feedshift.runtime.Loop;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** One number for the events before some positions, which tells one history from another. */
final class LogChecksum {
  private LogChecksum() {}

  /** Asks this data center's log. {@code onSilence} is told who did not answer. */
  static void ask(
      GatewayNode node,
      Loop loop,
      long[] positions,
      LongConsumer onChecksum,
      Consumer<String> onSilence) {
    long[] checksums = new long[node.layout().partitions()];
    LogPoll poll = new LogPoll(node.layout(), loop);
    for (int number = 0; number < checksums.length; number++) {
      int partition = number;
      poll.add(
          node.dc(),
          partition,
          LogApi.CHECKSUMS,
          new LogApi.ChecksumsQuery(partition, Place.of(positions, partition)),
          answer -> checksums[partition] = Bytes.mix(answer.east(), answer.west()));
    }
    poll.run(
        () -> onChecksum.accept(Arrays.stream(checksums).reduce(timesRefilled(node), Bytes::mix)),
        onSilence);
  }

  /** A refilled log counts the other one of two twins, so earlier positions do not fit it. */
  private static long timesRefilled(GatewayNode node) {
    DcState state = node.dcState();
    return state == null ? 0 : state.refills().stream().filter(r -> r.dc() == node.dc()).count();
  }
}
