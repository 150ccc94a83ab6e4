package feedshift.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A post as a feed shows it.
 *
 * @param type {@code review}, {@code photo} or {@code checkin}
 * @param likers how many users like it now; null without {@link Session#includeLikes}
 * @param liked whether the viewer does; null without that, or without a viewer
 * @param comments how many comments it has; null without {@link Session#includeComments}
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
    Around counters,
    @Nullable Long likers,
    @Nullable Boolean liked,
    @Nullable Long comments) {
  /** An entry without its number of comments. */
  public Entry(
      long id,
      long author,
      Instant time,
      String type,
      long restaurant,
      @Nullable Integer rating,
      @Nullable String url,
      @Nullable String text,
      Around counters,
      @Nullable Long likers,
      @Nullable Boolean liked) {
    this(id, author, time, type, restaurant, rating, url, text, counters, likers, liked, null);
  }

  /** An entry without its likes. */
  public Entry(
      long id,
      long author,
      Instant time,
      String type,
      long restaurant,
      @Nullable Integer rating,
      @Nullable String url,
      @Nullable String text,
      Around counters) {
    this(id, author, time, type, restaurant, rating, url, text, counters, null, null);
  }

  /** The counters of the post, its author and its restaurant, from the page's snapshot. */
  public record Around(Counters.Reactions post, Counters.Posts author, Counters.Posts restaurant) {}

  public PostId postId() {
    return new PostId(author, id);
  }
}
