package feedshift.views.directory;

import feedshift.core.api.LogApi.Place;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.SecretHash;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the texts of an author's deleted posts and comments and of their edits, but for those that
 * lie within a clean place with their deletes. An event that both data centers have saved counts
 * once.
 */
public final class DeletedTextCount extends SlicedRead<Long> {
  /** A hash in a set that may have just doubled. */
  private static final int BYTES_PER_HASH = 32;

  private final long author;
  private final Place clean;
  private final Place end;
  private final long mostHashes;

  /**
   * The twin of an edit can lie anywhere in the row, so edits are counted by their hashes. If those
   * do not fit in memory, each pass over the row takes the ones from {@code low} to {@code high}.
   */
  private final LongSet hashes = SecretHash.newSet();

  private final ByteWriter scratch = new ByteWriter();
  private long low;
  private long high;
  private boolean arePostsCounted;
  private long column;
  private long count;

  public DeletedTextCount(long author, Place clean, Place end, long maxBytes) {
    this.author = author;
    this.clean = clean;
    this.end = end;
    mostHashes = Math.max(1, maxBytes / BYTES_PER_HASH);
  }

  @Override
  void restart() {
    hashes.clear();
    low = 0;
    high = Long.MAX_VALUE;
    arePostsCounted = false;
    column = 0;
    count = 0;
  }

  @Override
  @Nullable Long goOn(PostDirectory directory, long limit) {
    while (walk(directory, limit)) {
      column = 0;
      if (arePostsCounted) {
        count += hashes.size();
        hashes.clear();
        if (high == Long.MAX_VALUE) {
          return count;
        }
        long width = high - low + 1;
        low += width;
        high += width;
      }
      arePostsCounted = true;
    }
    return null;
  }

  /** True at the row's end, and false at the limit. */
  private boolean walk(PostDirectory directory, long limit) {
    RowWalk walk =
        directory.walk(
            arePostsCounted ? DirectoryTables.EDITS : DirectoryTables.BY_TIME, author, column);
    while (walk.next()) {
      if (arePostsCounted) {
        addEdit(directory, walk.records.getFirst());
      } else {
        walk.forEachPost(siblings -> addPosts(siblings, DirectoryTables.timeOf(walk.column)));
      }
      column = walk.column + 1;
      if (directory.work() > limit) {
        return false;
      }
    }
    return true;
  }

  /** Twins share a cell. A rival of another time is there too, but counts in a cell of its own. */
  private void addPosts(List<PostRecord> siblings, long time) {
    for (int i = 0; i < siblings.size(); i++) {
      PostRecord post = siblings.get(i);
      if (post.isPost()
          && post.time() == time
          && isDue(post, siblings)
          && !hasDueTwin(post, siblings.subList(0, i), siblings)
          && post.hasText(author, scratch)) {
        count++;
      }
    }
  }

  private boolean hasDueTwin(PostRecord post, List<PostRecord> among, List<PostRecord> siblings) {
    for (PostRecord other : among) {
      if (other.isPost() && other.contentHash() == post.contentHash() && isDue(other, siblings)) {
        return true;
      }
    }
    return false;
  }

  private void addEdit(PostDirectory directory, PostRecord edit) {
    // Releases up to 0.9.3 noted neither an edit's time nor its hash.
    long hash =
        edit.time() == 0
            ? SecretHash.of(edit.offset(), edit.stream().ordinal())
            : edit.contentHash();
    if (!isInPass(hash)) {
      return;
    }
    if (isDue(edit, directory.recordsOf(author, edit.id()))) {
      hashes.add(hash);
    }
    while (hashes.size() > mostHashes && low < high) {
      high = low + (high - low) / 2;
      hashes.removeIf((long kept) -> !isInPass(kept));
    }
  }

  private boolean isInPass(long hash) {
    long key = SecretHash.of(hash, 0) >>> 1;
    return low <= key && key <= high;
  }

  private boolean isDue(PostRecord text, List<PostRecord> siblings) {
    return PostRecord.isDeleted(siblings, text.id(), end)
        && !(text.isInside(clean) && PostRecord.isDeleted(siblings, text.id(), clean));
  }
}
