package feedshift.views.feeds;

import feedshift.core.feed.FeedKey;
import feedshift.core.feed.RestaurantTag;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Pacer;
import feedshift.views.changes.Header;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Workspace;
import org.jspecify.annotations.Nullable;

/** Sorts lists of {@link Header}s into a {@link PostTable}. Safe on any thread. */
public final class PostTableBuilder implements AutoCloseable {
  private static final int NEWEST_FIRST = 1;
  private static final int HIGHEST_ID_FIRST = 2;
  private static final int KIND_AND_TAG = 3;

  /** The processor's cache holds a smaller table, so a walk gains nothing from a list of heads. */
  private static final int FEWEST_WITH_HEADS = 1 << 16;

  private final Workspace space;
  private final RecordSorter sorter;

  private long headers;
  private long hiddenHeaders;

  /** It has each mark as a post of one author, so that they are sorted once for all shards too. */
  private @Nullable PostTableBuilder marks;

  public PostTableBuilder(Workspace space) {
    this.space = space;
    sorter = new RecordSorter(4, 3, space);
  }

  public synchronized void add(byte[] list) {
    Header header = new Header();
    for (ByteReader in = new ByteReader(list); header.next(in); ) {
      if (header.kind == Header.Kind.MARK) {
        marks = marks == null ? new PostTableBuilder(space.part(4)) : marks;
        marks.add(Header.Kind.SHOWN, 0, 1, Long.MAX_VALUE - header.id, 0);
      } else {
        add(header.kind, header.author, header.time, header.id, header.tag);
      }
    }
  }

  private void add(Header.Kind kind, long author, long time, long id, int tag) {
    headers++;
    hiddenHeaders += kind == Header.Kind.HIDDEN ? 1 : 0;
    sorter
        .add(author, FeedKey.END_OF_TIME - time)
        .set(HIGHEST_ID_FIRST, Long.MAX_VALUE - id)
        .set(KIND_AND_TAG, kind.ordinal() << RestaurantTag.BITS | tag);
  }

  /** How many headers have been added. */
  public synchronized long headers() {
    return headers;
  }

  /** The table, which the caller closes. A post that came and went within it is left out. */
  public synchronized PostTable finish(Pacer pacer) {
    PostTable posts = finishPosts(pacer);
    try {
      posts.marks = marks == null ? null : marks.finish(pacer);
    } catch (RuntimeException e) {
      posts.close();
      throw e;
    }
    return posts;
  }

  private PostTable finishPosts(Pacer pacer) {
    boolean isOnDisk = space.part(4).isExceededBy(headers * PostTable.SLOT_BYTES);
    boolean listsHeads = isOnDisk && headers >= FEWEST_WITH_HEADS;
    try (SlotWriter heads = listsHeads ? new SlotWriter(space.scratch()) : null;
        SlotWriter slots = new SlotWriter(isOnDisk ? space.scratch() : null)) {
      for (RecordCursor sorted = sorter.sorted(); sorted.hasRecord(); ) {
        addAuthor(sorted, slots, heads, pacer);
      }
      sorter.close();
      double hiddenShare = (double) hiddenHeaders / Math.max(1, headers);
      PostTable posts = slots.finish(all -> all.copyWith(space.scratch(), pacer), hiddenShare);
      try {
        posts.heads = heads == null ? null : heads.finish(all -> all, 0);
      } catch (RuntimeException e) {
        posts.close();
        throw e;
      }
      return posts;
    }
  }

  /** An author's posts may not fit in memory, so their head is filled in afterwards. */
  private static void addAuthor(
      RecordCursor sorted, SlotWriter slots, @Nullable SlotWriter heads, Pacer pacer) {
    long author = sorted.get(0);
    long first = slots.size();
    while (sorted.isAt(author)) {
      addUpPost(sorted, first, slots);
      slots.flushIfFull(pacer);
    }
    long count = slots.size() - first - 1;
    if (count > 0) {
      slots.fill(first, count, author);
      if (heads != null) {
        heads.add(count, author, 0);
        heads.flushIfFull(pacer);
      }
    }
  }

  /** Passes all the headers of one place in a feed, and writes what is left of them. */
  private static void addUpPost(RecordCursor sorted, long headSlot, SlotWriter slots) {
    long author = sorted.get(0);
    long time = sorted.get(NEWEST_FIRST);
    long id = sorted.get(HIGHEST_ID_FIRST);
    int balance = 0;
    int shown = 0;
    int hidden = 0;
    do {
      int kindAndTag = (int) sorted.get(KIND_AND_TAG);
      if (kindAndTag >>> RestaurantTag.BITS == Header.Kind.HIDDEN.ordinal()) {
        hidden = kindAndTag;
        balance--;
      } else {
        shown = kindAndTag;
        balance++;
      }
      sorted.advance();
    } while (sorted.isAt(author)
        && sorted.get(NEWEST_FIRST) == time
        && sorted.get(HIGHEST_ID_FIRST) == id);
    if (balance != 0) {
      if (slots.size() == headSlot) {
        slots.addUnwritten();
      }
      slots.add(FeedKey.END_OF_TIME - time, Long.MAX_VALUE - id, balance > 0 ? shown : hidden);
    }
  }

  @Override
  public synchronized void close() {
    if (marks != null) {
      marks.close();
    }
    sorter.close();
  }
}
