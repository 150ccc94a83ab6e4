package feedshift.gateway;

import java.time.Duration;

/**
 * What slow clients can hold of a gateway, over all its connections.
 *
 * @param upload the time from a request's headers to the end of its body
 * @param download the time to take an answer, or one chunk of it
 */
record HttpLimits(ByteBudget bodies, ByteBudget answers, Duration upload, Duration download) {
  static HttpLimits forHeap(long heapBytes) {

    return new HttpLimits(
        ByteBudget.forHeap(heapBytes),
        ByteBudget.forHeap(heapBytes),
        Duration.ofSeconds(60),
        Duration.ofMinutes(5));
  }
}
