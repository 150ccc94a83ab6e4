package feedshift.harness.history;

import java.util.List;

/** One counter: {@code kind} is users, restaurants or posts. */
record CounterKey(String kind, String subject, String name) {
  static final List<String> KINDS = List.of("users", "restaurants", "posts");

  static List<String> namesOf(String kind) {
    return switch (kind) {
      case "users" ->
          List.of(
              "reviews",
              "photos",
              "checkins",
              "likes",
              "unlikes",
              "edits",
              "deletes",
              "follows",
              "unfollows",
              "followed",
              "unfollowed");
      case "restaurants" -> List.of("reviews", "photos", "checkins");
      default -> List.of("likes", "unlikes");
    };
  }

  @Override
  public String toString() {
    return kind + "/" + subject + " " + name;
  }
}
