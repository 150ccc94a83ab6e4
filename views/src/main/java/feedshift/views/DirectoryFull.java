package feedshift.views;

/** The post directory has no ordinal left. */
public final class DirectoryFull extends RuntimeException {
  DirectoryFull() {
    super("a store node holds at most 2^31 - 1 posts and deletes");
  }
}
