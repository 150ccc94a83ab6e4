package feedshift.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A post as a feed shows it.
 *
 * @param type {@code review}, {@code photo} or {@code checkin}
 */
public record Entry(
    long id,
    long author,
    Instant time,
    String type,
    long restaurant,
    @Nullable Integer rating,
    @Nullable String url,
    @Nullable String text,
    Around counters) {
  /** The counters of the post, its author and its restaurant, from the page's snapshot. */
  public record Around(Counters.Reactions post, Counters.Posts author, Counters.Posts restaurant) {}

  public PostId postId() {
    return new PostId(author, id);
  }
}
