package feedshift.runtime;

/**
 * Stands in for one direction of a link of limited bandwidth, in a local cluster and in the
 * simulation. Each connection hands over one packet at a time, and only while its last one is near
 * the head of the queue. So busy connections share the link evenly, much as TCP's do, and a small
 * call waits for little more than the queue. Safe on any thread.
 */
public final class Bottleneck {
  public static final int PACKET_BYTES = 4096;

  private final long bytesPerSecond;
  private final long queueNanos;
  private long freeAt = Long.MIN_VALUE;

  public Bottleneck(long bytesPerSecond, long queueNanos) {
    this.bytesPerSecond = bytesPerSecond;
    this.queueNanos = queueNanos;
  }

  /** Queues a packet, and returns the time at which it will have passed. */
  public synchronized long pass(int bytes, long now) {
    freeAt = Math.max(freeAt, now) + bytes * 1_000_000_000L / bytesPerSecond;
    return freeAt;
  }

  /** When a connection may hand over the packet after one that passes at the given time. */
  public long nextTurn(long passesAt) {
    return passesAt - queueNanos;
  }
}
