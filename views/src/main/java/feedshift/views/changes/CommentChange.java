package feedshift.views.changes;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;

/**
 * A comment that enters or leaves the list of the post that it names.
 *
 * @param author the comment's own
 */
public record CommentChange(
    long postAuthor, long post, long author, long id, long time, boolean isRemoval) {
  void write(ByteWriter out) {
    out.putLong(postAuthor).putLong(post).putLong(author).putLong(id);
    out.putVarLong(time).putByte(isRemoval ? 1 : 0);
  }

  public static CommentChange read(ByteReader in) {
    return new CommentChange(
        in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getVarLong(), in.getByte() != 0);
  }
}
