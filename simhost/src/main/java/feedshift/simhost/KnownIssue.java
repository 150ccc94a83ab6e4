package feedshift.simhost;

/**
 * The failure that the test of an open bug expects. It has a class of its own, so that a broken
 * set-up in the same test still fails the build.
 */
public final class KnownIssue extends AssertionError {
  private static final long serialVersionUID = 1;

  public KnownIssue(String whatHappens) {
    super(whatHappens);
  }

  /** Throws one unless the bug has been mended. */
  public static void unless(boolean isMended, String whatHappens) {
    if (!isMended) {
      throw new KnownIssue(whatHappens);
    }
  }
}
