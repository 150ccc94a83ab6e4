package feedshift.views.feeds;

import feedshift.core.feed.FeedKey;
import feedshift.core.feed.RestaurantTag;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import feedshift.views.changes.Header;
import feedshift.views.sort.RandomReads;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.ScratchFile;
import feedshift.views.sort.Workspace;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sorts lists of {@link Header}s into a {@link PostTable}. Safe on any thread. */
public final class PostTableBuilder implements AutoCloseable {
  private static final int NEWEST_FIRST = 1;
  private static final int HIGHEST_ID_FIRST = 2;
  private static final int KIND_AND_TAG = 3;
  private static final int BLOCK_BYTES = 1 << 20;

  /** It fails the slot's check, should the write that replaces it be lost. */
  private static final byte[] UNWRITTEN_HEAD = new byte[PostTable.SLOT_BYTES];

  private final Workspace space;
  private final RecordSorter sorter;

  /** The slots that are not in the file yet. */
  private final ByteWriter table = new ByteWriter();

  private final ByteWriter head = new ByteWriter();
  private long slotsInFile;
  private long headers;
  private long hiddenHeaders;
  private @Nullable ScratchFile file;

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
    if (space.part(4).isExceededBy(headers * PostTable.SLOT_BYTES)) {
      file = Objects.requireNonNull(space.scratch()).newMappedFile();
    }
    for (RecordCursor sorted = sorter.sorted(); sorted.hasRecord(); ) {
      addAuthor(sorted, pacer);
    }
    if (file != null) {
      flush(file);
    }

    sorter.close();
    double hiddenShare = (double) hiddenHeaders / Math.max(1, headers);
    if (file == null || file.blocks() == 0) {
      MemorySegment slots = MemorySegment.ofArray(table.array()).asSlice(0, table.size());
      return new PostTable(
          new RandomReads(slots).copyWith(space.scratch(), pacer), null, hiddenShare);
    }
    PostTable mapped =
        new PostTable(
            new RandomReads(file.map()).copyWith(space.scratch(), pacer), file, hiddenShare);
    file = null;
    return mapped;
  }

  /** An author's posts may not fit in memory, so their head is filled in afterwards. */
  private void addAuthor(RecordCursor sorted, Pacer pacer) {
    long author = sorted.get(0);
    long first = slots();
    while (sorted.isAt(author)) {
      addUpPost(sorted, first);
      if (file != null && table.size() >= BLOCK_BYTES) {
        flush(file);
        pacer.step();
      }
    }
    if (slots() == first) {
      return;
    }
    PostTable.writeSlot(first, slots() - first - 1, author, 0, head.clear());
    if (first < slotsInFile) {
      Objects.requireNonNull(file)
          .overwrite(first * PostTable.SLOT_BYTES, head.array(), head.size());
    } else {
      System.arraycopy(
          head.array(),
          0,
          table.array(),
          (int) (first - slotsInFile) * PostTable.SLOT_BYTES,
          head.size());
    }
  }

  private long slots() {
    return slotsInFile + table.size() / PostTable.SLOT_BYTES;
  }

  private void flush(ScratchFile to) {
    if (table.size() > 0) {
      to.append(table.array(), table.size());
      slotsInFile = slots();
      table.clear();
    }
  }

  /** Passes all the headers of one place in a feed, and writes what is left of them. */
  private void addUpPost(RecordCursor sorted, long headSlot) {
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
      if (slots() == headSlot) {
        table.put(UNWRITTEN_HEAD, 0, UNWRITTEN_HEAD.length);
      }
      PostTable.writeSlot(
          slots(),
          FeedKey.END_OF_TIME - time,
          Long.MAX_VALUE - id,
          balance > 0 ? shown : hidden,
          table);
    }
  }

  @Override
  public synchronized void close() {
    if (marks != null) {
      marks.close();
    }
    sorter.close();
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
