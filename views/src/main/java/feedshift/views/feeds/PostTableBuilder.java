package feedshift.views.feeds;

import feedshift.core.FeedKey;
import feedshift.core.RestaurantTag;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import feedshift.views.changes.Header;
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

  private final Workspace space;
  private final RecordSorter sorter;
  private long headers;
  private long hiddenHeaders;
  private @Nullable ScratchFile file;

  public PostTableBuilder(Workspace space) {
    this.space = space;
    sorter = new RecordSorter(4, 3, space);
  }

  public synchronized void add(byte[] list) {
    Header header = new Header();
    for (ByteReader in = new ByteReader(list); header.next(in); headers++) {
      hiddenHeaders += header.kind == Header.Kind.HIDDEN ? 1 : 0;
      sorter
          .add(header.author, FeedKey.END_OF_TIME - header.time)
          .set(HIGHEST_ID_FIRST, Long.MAX_VALUE - header.id)
          .set(KIND_AND_TAG, header.kind.ordinal() << RestaurantTag.BITS | header.tag);
    }
  }

  /** How many headers have been added. */
  public synchronized long headers() {
    return headers;
  }

  /** The table, which the caller closes. A post that came and went within it is left out. */
  public synchronized PostTable finish(Pacer pacer) {
    if (space.part(4).isExceededBy(headers * PostTable.SLOT_BYTES)) {
      file = Objects.requireNonNull(space.scratch()).newMappedFile();
    }
    ByteWriter table = new ByteWriter();
    ByteWriter posts = new ByteWriter();
    long head = 0;
    for (RecordCursor sorted = sorter.sorted(); sorted.hasRecord(); ) {
      long author = sorted.get(0);
      while (sorted.isAt(author)) {
        addUpPost(sorted, head + 1 + posts.size() / PostTable.SLOT_BYTES, posts);
      }
      if (posts.size() > 0) {
        int count = posts.size() / PostTable.SLOT_BYTES;
        PostTable.writeSlot(head, count, author, 0, table);
        head += 1 + count;
        table.put(posts.array(), 0, posts.size());
        posts.clear();
      }
      if (file != null && (table.size() >= BLOCK_BYTES || !sorted.hasRecord())) {
        file.append(table.array(), table.size());
        table.clear();
        pacer.step();
      }
    }
    sorter.close();
    double hiddenShare = (double) hiddenHeaders / Math.max(1, headers);
    if (file == null || file.blocks() == 0) {
      return new PostTable(
          MemorySegment.ofArray(table.array()).asSlice(0, table.size()), null, hiddenShare);
    }
    PostTable mapped = new PostTable(file.map(), file, hiddenShare);
    file = null;
    return mapped;
  }

  /** Passes all the headers of one place in a feed, and writes what is left of them. */
  private static void addUpPost(RecordCursor sorted, long slot, ByteWriter out) {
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
      PostTable.writeSlot(
          slot, FeedKey.END_OF_TIME - time, Long.MAX_VALUE - id, balance > 0 ? shown : hidden, out);
    }
  }

  @Override
  public synchronized void close() {
    sorter.close();
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
