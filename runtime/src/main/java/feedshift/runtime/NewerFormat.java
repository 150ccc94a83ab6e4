package feedshift.runtime;

/** A file was written by a later release. It is left untouched, and the node does not start. */
public final class NewerFormat extends RuntimeException {
  private NewerFormat(String message) {
    super(message);
  }

  public static void check(String file, int found, int supported) {
    if (found > supported) {
      throw new NewerFormat(
          "%s has format version %d, but this release reads up to %d: run a newer Feedshift"
              .formatted(file, found, supported));
    }
  }
}
