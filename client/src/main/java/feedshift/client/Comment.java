package feedshift.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A comment with its current text.
 *
 * @param post what it is about; null in that post's own list
 * @param likers as in an {@link Entry}, and so are the two fields after it
 */
public record Comment(
    long id,
    long author,
    Instant time,
    String text,
    @Nullable PostId post,
    @Nullable Long likers,
    @Nullable Boolean liked,
    @Nullable Long comments) {
  /** Replies and likes name a comment by this. */
  public PostId postId() {
    return new PostId(author, id);
  }
}
