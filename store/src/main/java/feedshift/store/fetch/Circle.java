package feedshift.store.fetch;

import feedshift.core.api.LogApi.ChangesQuery;
import feedshift.core.config.Layout;
import feedshift.runtime.Bytes;

/** The row nodes that relay for one another, and which of them relays a chunk. */
record Circle(int[] nodes) {
  static final int NOBODY = -1;

  int relayOf(ChangesQuery chunk) {
    return nodes[placeOf(chunk)];
  }

  /** Who relays a chunk if its relay does not. One relay's chunks are spread over all the others. */
  int substituteFor(ChangesQuery chunk) {
    if (nodes.length == 1) {
      return NOBODY;
    }
    int step = 1 + Layout.bucket(Bytes.mix(hashOf(chunk), 1), nodes.length - 1);
    return nodes[(placeOf(chunk) + step) % nodes.length];
  }

  private int placeOf(ChangesQuery chunk) {
    return Layout.bucket(hashOf(chunk), nodes.length);
  }

  private static long hashOf(ChangesQuery chunk) {
    return Bytes.mix(chunk.from().east() + chunk.partition(), chunk.from().west());
  }
}
