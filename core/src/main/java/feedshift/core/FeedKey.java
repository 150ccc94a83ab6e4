package feedshift.core;

/** A place in a feed. The natural order is the feed's: newest first. */
public record FeedKey(long time, long id, long author) implements Comparable<FeedKey> {
  public static int compare(
      long time, long id, long author, long otherTime, long otherId, long otherAuthor) {
    if (time != otherTime) {
      return Long.compare(otherTime, time);
    }
    return id != otherId ? Long.compare(otherId, id) : Long.compare(otherAuthor, author);
  }

  @Override
  public int compareTo(FeedKey other) {
    return compare(time, id, author, other.time, other.id, other.author);
  }
}
