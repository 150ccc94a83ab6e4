package feedshift.core.config;

/**
 * What all nodes of a cluster understand. Control records a version once every node runs a release
 * that has it. The record is final, and shuts the nodes of older releases out.
 *
 * <p>Code that would send or store something that an older release misreads first asks {@link
 * Layout#isAtLeast}. Code that reads it asks nothing, since another node may hear of the record
 * sooner.
 */
public enum ClusterVersion {
  /** What a cluster has until it records another. No earlier release may run beside this one. */
  V0_9_3(0, "0.9.3"),

  V0_10_0(1, "0.10.0");

  /** The version of this release. */
  public static final ClusterVersion NEWEST = V0_10_0;

  private final int number;
  private final String release;

  ClusterVersion(int number, String release) {
    this.number = number;
    this.release = release;
  }

  /** Messages and files hold this number, since a node cannot read a constant that it lacks. */
  public int number() {
    return number;
  }

  /** The first release that has this version, which is also how an operator sees it. */
  public String release() {
    return release;
  }
}
