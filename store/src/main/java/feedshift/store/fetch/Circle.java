package feedshift.store.fetch;

import feedshift.core.api.LogApi.ChangesQuery;
import feedshift.core.config.Layout;
import feedshift.runtime.Bytes;

/** The row nodes that relay for one another, and the order in which they are asked for a chunk. */
record Circle(int[] nodes) {
  /**
   * All the nodes, shuffled by the chunk. So the chunks that one of them passes on are spread over
   * all the others. The first two are those that release 0.11.0 asks.
   */
  int[] relaysOf(ChangesQuery chunk) {
    long hash = Bytes.mix(chunk.from().east() + chunk.partition(), chunk.from().west());
    int first = Layout.bucket(hash, nodes.length);
    int[] order = new int[nodes.length];
    for (int turn = 0; turn < order.length; turn++) {
      order[turn] = nodes[(first + turn) % nodes.length];
    }
    for (int turn = 1; turn < order.length - 1; turn++) {
      int drawn = turn + Layout.bucket(Bytes.mix(hash, turn), order.length - turn);
      int node = order[drawn];
      order[drawn] = order[turn];
      order[turn] = node;
    }
    return order;
  }
}
