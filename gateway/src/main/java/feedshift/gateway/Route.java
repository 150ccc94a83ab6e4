package feedshift.gateway;

/**
 * Replicas that can answer the same call.
 *
 * @param live bit i is set unless control says that {@code nodes[i]} lags or is down
 */
record Route(int[] nodes, int live) {
  Route(int[] nodes) {
    this(nodes, Replicas.ALL_LIVE);
  }
}
