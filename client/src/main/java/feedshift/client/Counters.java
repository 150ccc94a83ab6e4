package feedshift.client;

import java.util.Map;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Counts of saved events from one snapshot. They never fall.
 *
 * @param posts keyed by {@code author:id}
 */
public record Counters(
    Map<Long, User> users, Map<Long, Posts> restaurants, Map<String, Reactions> posts) {
  /** What a user has done, and how often others have followed and unfollowed them. */
  public record User(
      long reviews,
      long photos,
      long checkins,
      long likes,
      long unlikes,
      long edits,
      long deletes,
      long follows,
      long unfollows,
      long followed,
      long unfollowed) {}

  /** The posts by a user, or about a restaurant. */
  public record Posts(long reviews, long photos, long checkins) {}

  /**
   * A post's likes and unlikes.
   *
   * @param likers how many users like it now, which can fall; null without {@link
   *     Session#includeLikes}, and in an {@link Entry}, which has its own
   */
  public record Reactions(long likes, long unlikes, @Nullable Long likers) {
    public Reactions(long likes, long unlikes) {
      this(likes, unlikes, null);
    }
  }

  public User user(long user) {
    return asked(users, user);
  }

  public Posts restaurant(long restaurant) {
    return asked(restaurants, restaurant);
  }

  public Reactions post(PostId post) {
    return asked(posts, post.toString());
  }

  static <K, V> V asked(Map<K, V> answers, K subject) {
    V answer = answers.get(subject);
    if (answer == null) {
      throw new NoSuchElementException(subject + " was not asked for");
    }
    return answer;
  }
}
