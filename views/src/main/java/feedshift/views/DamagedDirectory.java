package feedshift.views;


/** A record of the post directory failed its checksum. Every copy on the node depends on it. */
public final class DamagedDirectory extends RuntimeException {
  DamagedDirectory(int ordinal) {
    super("record " + ordinal + " of the post directory fails its checksum");
  }
}
