package feedshift.views.changes;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.util.function.Consumer;

/**
 * A comment that enters or leaves the list of the post that it names.
 *
 * @param author the comment's own, as are the id and the time
 */
public record CommentChange(
    long postAuthor, long post, long author, long id, long time, boolean isRemoval) {
  /** Visits the changes to the lists of a slice's shard. */
  public static void forEach(Slice slice, Consumer<CommentChange> visitor) {
    ByteReader in = slice.readComments();
    while (in.hasRemaining()) {
      visitor.accept(
          new CommentChange(
              in.getLong(),
              in.getLong(),
              in.getLong(),
              in.getLong(),
              in.getVarLong(),
              in.getByte() != 0));
    }
  }

  void write(ByteWriter out) {
    out.putLong(postAuthor).putLong(post).putLong(author).putLong(id);
    out.putVarLong(time).putByte(isRemoval ? 1 : 0);
  }
}
