package feedshift.views.directory;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Looks a range's {@link Closes} up in the directory, and bounds what they add to its changes. */
public final class DirectoryCloses implements Closes {
  /** Once a range's closes have ended so many posts and follows, it takes no further one. */
  private static final int ENOUGH_RECORDS = 50_000;

  /** The range must end earlier, since its changes would not fit in one answer. */
  public static final class RangeTooLong extends RuntimeException {
    private final transient Place end;

    private RangeTooLong(Place end) {
      super("a range has too many large closes", null, false, false);
      this.end = end;
    }

    /** An end that still lies after the range's first close. */
    public Place end() {
      return end;
    }
  }

  private final DirectoryReader directory;
  private final Place from;
  private final Place to;
  private final LongSet taken = new LongOpenHashSet(0);
  private long records;

  public DirectoryCloses(DirectoryReader directory, Place from, Place to) {
    this.directory = directory;
    this.from = from;
    this.to = to;
  }

  @Override
  public boolean isClosed(long actor) {
    return directory.read(posts -> posts.isClosed(actor, to));
  }

  @Override
  public @Nullable List<PostRecord> take(long actor, Dc stream, long offset) {
    if (!taken.add(actor) || directory.read(posts -> posts.isClosed(actor, from))) {
      return null;
    }
    if (records >= ENOUGH_RECORDS) {
      throw new RangeTooLong(
          stream == Dc.EAST ? new Place(offset, to.west()) : new Place(to.east(), offset));
    }
    return directory.read(posts -> {
      List<PostRecord> shown = new ArrayList<>();
      posts.forEachUndeleted(actor, from, shown::add);
      records += shown.size();
      return shown;
    });
  }

  /**
   * Everyone whom a closing actor had followed by the range's start, from a directory of follows.
   */
  public LongList followedBy(long actor, DirectoryReader follows) {
    return follows.read(pairs -> {
      LongList followed = new LongArrayList();
      pairs.forEachFollowed(actor, from, followed::add);
      records += followed.size();
      return followed;
    });
  }
}
