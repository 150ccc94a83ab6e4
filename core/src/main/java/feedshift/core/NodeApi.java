package feedshift.core;

import feedshift.runtime.Method;

/** Calls that every node answers, for operators and benchmarks. */
public final class NodeApi {
  private NodeApi() {}

  public static final Method<Method.None, Info> INFO =
      Method.of(80, "info", Method.None.class, Info.class);

  /**
   * A node's state and what it has used since it started.
   *
   * @param ready whether each of its roles has caught up
   * @param messages frames sent and received
   */
  public record Info(
      boolean ready,
      long pid,
      long cpuMillis,
      long residentBytes,
      long diskBytes,
      long messages,
      long networkBytes,
      String release) {}

  public static final Method<Method.None, FileVersion> FILE_VERSION =
      Method.of(84, "file-version", Method.None.class, FileVersion.class);

  /** The {@link ClusterFile#digest} of the cluster file that the node follows. */
  public record FileVersion(long digest) {}

  public static final Method<Method.None, Metrics> METRICS =
      Method.of(81, "metrics", Method.None.class, Metrics.class);

  /** The node's metrics as Prometheus text. */
  public record Metrics(String text) {}

  /** Drops the node's files from the page cache, so that a benchmark can read them cold. */
  public static final Method<Method.None, Method.None> EVICT =
      Method.of(82, "evict", Method.None.class, Method.None.class);

  /** Answers, and then stops the node as SIGTERM does. */
  public static final Method<Method.None, Method.None> STOP =
      Method.of(83, "stop", Method.None.class, Method.None.class);
}
