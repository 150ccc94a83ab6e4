package feedshift.views.changes;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.runtime.SecretHash;
import feedshift.views.directory.Accounts;
import feedshift.views.directory.Remains;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * Looks a range's {@link Closures} up in the directory, and bounds what they add to its changes.
 */
public final class DirectoryClosures implements Closures {
  /** About what a close adds to the changes for each post. */
  private static final int BYTES_PER_POST = 64;

  /** The range must end earlier, since the changes of its closes would be too large together. */
  public static final class RangeTooLong extends RuntimeException {
    private final transient Place end;

    private RangeTooLong(Place end) {
      super("a range has too many closes", null, false, false);
      this.end = end;
    }

    /** An end that still holds the range's first close. */
    public Place end() {
      return end;
    }
  }

  private final Accounts directory;
  private final Place from;
  private final Place to;
  private final int shards;
  private final LongSet taken = SecretHash.newSet();
  private long bytesLeft;
  private boolean hasCloses;

  /** A range's first close may take more than {@code mostBytes}. */
  public DirectoryClosures(Accounts directory, Place from, Place to, int shards, long mostBytes) {
    this.directory = directory;
    this.from = from;
    this.to = to;
    this.shards = shards;
    bytesLeft = mostBytes;
  }

  /** For a range that may have any number of closes. */
  public static Closures unbounded(Accounts directory, Place from, Place to) {
    return new DirectoryClosures(directory, from, to, 0, Long.MAX_VALUE);
  }

  @Override
  public boolean isClosed(long author) {
    return directory.isClosed(author, to);
  }

  @Override
  public @Nullable Remains take(long author, Dc stream, long offset) {
    int most =
        hasCloses
            ? Math.clamp(bytesLeft / BYTES_PER_POST, 0, Integer.MAX_VALUE)
            : Integer.MAX_VALUE;
    Remains remains = taken.add(author) ? directory.remains(author, from, most) : null;
    if (remains == null) {
      return null;
    }
    bytesLeft -= (long) BYTES_PER_POST * remains.ids().size() + (long) Long.BYTES * shards;
    if (hasCloses && bytesLeft < 0) {
      throw new RangeTooLong(
          stream == Dc.EAST ? new Place(offset, to.west()) : new Place(to.east(), offset));
    }
    hasCloses = true;
    return remains;
  }
}
