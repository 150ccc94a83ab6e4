package feedshift.simhost;

import feedshift.runtime.AsyncReads;
import feedshift.runtime.DiskFile;
import java.util.Arrays;

/** A file's page cache of a few small pages, so that reads are both warm and cold in every run. */
final class SimPageCache implements AsyncReads {
  private static final int PAGE_BYTES = 1024;

  private final DiskFile file;

  /** A page can be only in the slot of its number's remainder. */
  private final long[] pages = new long[8];

  SimPageCache(DiskFile file) {
    this.file = file;
    Arrays.fill(pages, -1);
  }

  @Override
  public boolean tryRead(long position, byte[] into, int offset, int length) {
    boolean wasCached = load(position, length);
    if (wasCached) {
      file.read(position, into, offset, length);
    }
    return wasCached;
  }

  @Override
  public void prefetch(long position, int length) {
    load(position, length);
  }

  private synchronized boolean load(long position, int length) {
    boolean wasCached = true;
    for (long page = position / PAGE_BYTES; page * PAGE_BYTES < position + length; page++) {
      int slot = (int) (page % pages.length);
      wasCached &= pages[slot] == page;
      pages[slot] = page;
    }
    return wasCached;
  }
}
