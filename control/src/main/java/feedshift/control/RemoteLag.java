package feedshift.control;

import feedshift.runtime.Loop;

/**
 * The two leaders tell each other when they trail, so that an import slows to what both data
 * centers can take. Silence means no lag: a cut link holds nothing back.
 */
final class RemoteLag {
  private static final long WORTH_TELLING_MILLIS = 300;
  private static final long HEEDED_MILLIS = 400;

  private final Loop loop;
  private final int[] remoteReplicas;
  private long heardMillis;
  private long heardAt;

  RemoteLag(Loop loop, int[] remoteReplicas) {
    this.loop = loop;
    this.remoteReplicas = remoteReplicas;
  }

  void tell(long trailingMillis) {
    if (trailingMillis >= WORTH_TELLING_MILLIS) {
      for (int replica : remoteReplicas) {
        loop.send(replica, PeerApi.TRAILING, new PeerApi.Trailing(trailingMillis));
      }
    }
  }

  void heard(PeerApi.Trailing trailing, long now) {
    heardMillis = trailing.millis();
    heardAt = now;
  }

  long millis(long now) {
    return now - heardAt < HEEDED_MILLIS ? heardMillis : 0;
  }
}
