package feedshift.harness;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The API's rules applied to parsed events in the plainest way, with no use of the workload. */
final class NaiveStore {
  private static final Comparator<JsonNode> OLDEST_FIRST =
      Comparator.<JsonNode>comparingLong(e -> e.path("time").asLong())
          .thenComparingLong(e -> e.path("id").asLong());

  private final Map<String, JsonNode> events = new HashMap<>();
  private final Map<String, List<JsonNode>> postsOf = new HashMap<>();
  private final Map<String, Map<String, JsonNode>> follows = new HashMap<>();
  private final Map<String, JsonNode> edits = new HashMap<>();
  private final Set<String> deleted = new HashSet<>();
  private final Map<String, Integer> counters = new HashMap<>();

  /** Events of this type are saved and counted, but change no feed. */
  volatile String ignoredType = "";

  /** Returns false for a repeat. */
  boolean save(JsonNode event) {
    String actor = event.path("actor").asString();
    JsonNode before = events.putIfAbsent(key(event), event);
    if (before != null) {
      if (!before.equals(event)) {
        throw new IllegalStateException("one identity with two contents: " + event);
      }
      return false;
    }
    String type = event.path("type").asString();
    String post =
        event.path("post").path("author").asString("")
            + ":"
            + event.path("post").path("id").asString("");
    counters.merge("users/" + actor + "/" + type + "s", 1, Integer::sum);
    if (type.equals(ignoredType)) {
      return true;
    }
    switch (type) {
      case "like", "unlike" -> counters.merge("posts/" + post + "/" + type + "s", 1, Integer::sum);
      case "edit" -> edits.merge(own(actor, post), event, NaiveStore::later);
      case "delete" -> deleted.add(own(actor, post));
      case "follow", "unfollow" -> {
        String user = event.path("user").asString();
        if (user.equals(actor)) {
          throw new IllegalStateException("a user follows itself: " + event);
        }
        counters.merge("users/" + user + "/" + type + "ed", 1, Integer::sum);
        follows.computeIfAbsent(actor, _ -> new HashMap<>()).merge(user, event, NaiveStore::later);
      }
      default -> {
        String restaurant = "restaurants/" + event.path("restaurant").asString();
        counters.merge(restaurant + "/" + type + "s", 1, Integer::sum);
        postsOf.computeIfAbsent(restaurant, _ -> new ArrayList<>()).add(event);
        postsOf.computeIfAbsent("users/" + actor, _ -> new ArrayList<>()).add(event);
      }
    }
    return true;
  }

  int size() {
    return events.size();
  }

  boolean has(String post) {
    return events.containsKey(post);
  }

  /** Takes an owner such as {@code users/42}. */
  List<JsonNode> feed(String owner, boolean withFollowed) {
    List<JsonNode> posts = new ArrayList<>(postsOf.getOrDefault(owner, List.of()));
    if (withFollowed) {
      follows
          .getOrDefault(owner.substring("users/".length()), Map.of())
          .forEach((user, last) -> {
            if (last.path("type").asString().equals("follow")) {
              posts.addAll(postsOf.getOrDefault("users/" + user, List.of()));
            }
          });
    }
    return posts.stream()
        .filter(post -> !deleted.contains(key(post)))
        .sorted(OLDEST_FIRST.reversed())
        .toList();
  }

  ObjectNode entry(JsonNode post) {
    ObjectNode entry = (ObjectNode) post.deepCopy();
    entry.put("author", entry.remove("actor").asString());
    entry
        .put("id", post.path("id").asString())
        .put("restaurant", post.path("restaurant").asString());
    entry.set("text", edits.getOrDefault(key(post), post).path("text"));
    ObjectNode sets = entry.putObject("counters");
    sets.set("post", counters("posts/" + key(post), Counter.OF_POST));
    sets.set("author", counters("users/" + post.path("actor").asString(), Counter.OF_POSTING));
    sets.set(
        "restaurant",
        counters("restaurants/" + post.path("restaurant").asString(), Counter.OF_POSTING));
    return entry;
  }

  ObjectNode counters(String subject, List<Counter> which) {
    ObjectNode values = Json.MAPPER.createObjectNode();
    which.forEach(counter ->
        values.put(counter.field(), counters.getOrDefault(subject + "/" + counter.field(), 0)));
    return values;
  }

  private static String key(JsonNode event) {
    return event.path("actor").asString() + ":" + event.path("id").asString();
  }

  private static String own(String actor, String post) {
    if (!post.startsWith(actor + ":")) {
      throw new IllegalStateException(actor + " changes another's post " + post);
    }
    return post;
  }

  private static JsonNode later(JsonNode a, JsonNode b) {
    return OLDEST_FIRST.compare(a, b) > 0 ? a : b;
  }
}
