package feedshift.core.config;

import java.lang.module.ModuleDescriptor.Version;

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
  V0_9_3(2, "0.9.3"),

  V0_10_0(3, "0.10.0"),

  V0_11_0(4, "0.11.0"),

  V0_12_0(5, "0.12.0"),

  V0_13_0(6, "0.13.0");

  public static final ClusterVersion OLDEST = V0_9_3;

  /** The version of this release. */
  public static final ClusterVersion NEWEST = V0_13_0;

  private final int number;
  private final String release;

  ClusterVersion(int number, String release) {
    this.number = number;
    this.release = release;
  }

  /** The newest version that is not above a number. A field that is missing gives the oldest. */
  public static ClusterVersion of(int number) {
    ClusterVersion found = OLDEST;
    for (ClusterVersion version : values()) {
      found = version.number <= number ? version : found;
    }
    return found;
  }

  /** Whether a release, as a node names it, is too old to run beside this one. */
  public static boolean isTooOld(String release) {
    return release.matches("\\d+(\\.\\d+)*")
        && Version.parse(release).compareTo(Version.parse(OLDEST.release)) < 0;
  }

  /**
   * Messages and files hold this number, since a node cannot read a constant that it lacks. It is
   * also the version of the handshake.
   */
  public int number() {
    return number;
  }

  /** The first release that has this version, which is also how an operator sees it. */
  public String release() {
    return release;
  }
}
