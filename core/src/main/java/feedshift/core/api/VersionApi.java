package feedshift.core.api;

import feedshift.core.config.ClusterVersion;
import feedshift.runtime.Method;

/** The calls by which control finds out that it may record a {@link ClusterVersion}. */
public final class VersionApi {
  private VersionApi() {}

  /** Asks any node for the version of its release. Release 0.9.3 refuses it. */
  public static final Method<Method.None, Supported> OF_NODE =
      Method.of(85, "node_version", Method.None.class, Supported.class).forAnyRelease();

  /** Asks control's leader for the newest version that all nodes of its data center have. */
  public static final Method<Method.None, Supported> OF_DC =
      Method.of(86, "dc_version", Method.None.class, Supported.class);

  /** A {@link ClusterVersion#number}. */
  public record Supported(int number) {}

  /**
   * What control knows of the cluster's version.
   *
   * @param number that of the recorded one
   * @param detail which nodes a newer one waits for, or empty
   */
  public record Recorded(int number, String detail) {}
}
