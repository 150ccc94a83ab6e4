package feedshift.views;

import feedshift.runtime.DamagedData;

/** A record of the post directory failed its checksum. Every copy on the node depends on it. */
public final class DamagedDirectory extends DamagedData {
  DamagedDirectory(int ordinal) {
    super("record " + ordinal + " of the post directory is damaged");
  }
}
