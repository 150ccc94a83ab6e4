package feedshift.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An event as the stream gives it. A field that its type lacks is null.
 *
 * @param erased a hash that stands in place of the text and the URL, once those are erased
 * @param by who ordered a hide or an unhide, if it says so
 */
public record SavedEvent(
    long id,
    long actor,
    Instant time,
    String type,
    @Nullable Long restaurant,
    @Nullable Integer rating,
    @Nullable PostId post,
    @Nullable Long user,
    @Nullable String url,
    @Nullable String text,
    @Nullable String erased,
    @Nullable Long by) {
  /** An event that does not say who ordered it. */
  public SavedEvent(
      long id,
      long actor,
      Instant time,
      String type,
      @Nullable Long restaurant,
      @Nullable Integer rating,
      @Nullable PostId post,
      @Nullable Long user,
      @Nullable String url,
      @Nullable String text,
      @Nullable String erased) {
    this(id, actor, time, type, restaurant, rating, post, user, url, text, erased, null);
  }
}
