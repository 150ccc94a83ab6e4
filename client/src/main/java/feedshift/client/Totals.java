package feedshift.client;

import java.util.Map;

/** Undeleted posts and present follows, from one snapshot. Unlike counters, they can fall. */
public record Totals(Map<Long, User> users, Map<Long, Restaurant> restaurants) {
  /** A user's posts, followers, and the users whom they follow. */
  public record User(long reviews, long photos, long checkins, long followers, long following) {}

  /** The posts about a restaurant, and the sum of its reviews' ratings. */
  public record Restaurant(long reviews, long photos, long checkins, long stars) {}

  public User user(long user) {
    return Counters.asked(users, user);
  }

  public Restaurant restaurant(long restaurant) {
    return Counters.asked(restaurants, restaurant);
  }
}
