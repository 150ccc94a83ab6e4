package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A few users and restaurants, random events among them, and the answers that those must give. */
final class Town {
  private static final List<String> POSTS = List.of("review", "photo", "checkin");
  private static final List<String> TYPES =
      List.of(
          "review", "photo", "checkin", "like", "unlike", "edit", "delete", "follow", "unfollow");
  private static final Comparator<JsonNode> OLDEST_FIRST =
      Comparator.<JsonNode>comparingLong(event -> event.path("time").asLong())
          .thenComparingLong(Events::id);

  private final Random random = new Random(1);
  private final List<Long> users = Stream.generate(Events::newId).limit(12).toList();
  private final List<Long> restaurants = Stream.generate(Events::newId).limit(3).toList();
  private final List<ObjectNode> events = new ArrayList<>();

  /** Makes events, which the caller must save. */
  List<ObjectNode> next(int count) {
    int from = events.size();
    while (events.size() < from + count) {
      events.add(randomEvent().put("time", Events.TIME + random.nextInt(50)));
    }
    return List.copyOf(events.subList(from, events.size()));
  }

  /** Saves new events through a gateway, and checks that it shows all that the town has done. */
  void writeAndCheck(Gateway gateway) {
    check(gateway.withSession(gateway.save(next(40)).session()));
  }

  void awaitIn(Cluster cluster) {
    eventually(() -> check(cluster.east()));
    eventually(() -> check(cluster.west()));
  }

  /** Compares every feed, entry and counter. */
  void check(Gateway gateway) {
    for (long user : users) {
      String path = "/v1/users/" + user;
      checkFeed(gateway, path + "/feed", post -> actor(post) == user || follows(user, actor(post)));
      checkFeed(gateway, path + "/posts", post -> actor(post) == user);
      ObjectNode counters = counters(TYPES, event -> actor(event) == user);
      for (String type : List.of("follow", "unfollow")) {
        counters.put(type + "ed", (int) ofType(type).filter(has("user", user)).count());
      }
      assertThat(gateway.read(path + "/counters").ok()).isEqualTo(counters);
    }
    for (long restaurant : restaurants) {
      String path = "/v1/restaurants/" + restaurant;
      checkFeed(gateway, path + "/feed", has("restaurant", restaurant));
      assertThat(gateway.read(path + "/counters").ok())
          .isEqualTo(counters(POSTS, has("restaurant", restaurant)));
    }
  }

  private void checkFeed(Gateway gateway, String path, Predicate<JsonNode> member) {
    List<JsonNode> found = new ArrayList<>();
    String query = "?limit=25";
    while (true) {
      JsonNode page = gateway.read(path + query).ok();
      page.path("entries").forEach(found::add);
      if (page.path("next").isNull()) {
        break;
      }
      assertThat(page.path("entries")).hasSize(25);
      query = "?limit=25&cursor=" + page.path("next").asString();
    }
    assertThat(found)
        .as(path)
        .isEqualTo(
            posts()
                .filter(member)
                .filter(post -> ofType("delete").noneMatch(names(post)))
                .sorted(OLDEST_FIRST.reversed())
                .map(this::entry)
                .toList());
  }

  private JsonNode entry(ObjectNode post) {
    long restaurant = post.path("restaurant").asLong();
    ObjectNode entry = post.deepCopy().without("actor");
    entry
        .put("id", "" + Events.id(post))
        .put("author", "" + actor(post))
        .put("restaurant", "" + restaurant);
    ofType("edit")
        .filter(names(post))
        .max(OLDEST_FIRST)
        .ifPresent(edit -> entry.set("text", edit.path("text")));
    entry
        .putObject("counters")
        .set("post", counters(List.of("like", "unlike"), names(post)))
        .set("author", counters(POSTS, has("actor", actor(post))))
        .set("restaurant", counters(POSTS, has("restaurant", restaurant)));
    return entry;
  }

  private ObjectNode counters(List<String> types, Predicate<JsonNode> counts) {
    ObjectNode counters = JsonMapper.shared().createObjectNode();
    types.forEach(type -> counters.put(type + "s", (int) ofType(type).filter(counts).count()));
    return counters;
  }

  private boolean follows(long follower, long user) {
    return events.stream()
        .filter(has("actor", follower).and(has("user", user)))
        .max(OLDEST_FIRST)
        .filter(event -> type(event).equals("follow"))
        .isPresent();
  }

  private ObjectNode randomEvent() {
    List<ObjectNode> posts = posts().toList();
    String type = pick(posts.isEmpty() || random.nextInt(3) == 0 ? POSTS : TYPES);
    long actor = pick(users);
    String text = "dosa \"" + random.nextInt(1000) + "\"\n\u00e9\u98df\ud83c\udf5b";
    return switch (type) {
      case "review" -> Events.review(actor, text).put("restaurant", pick(restaurants));
      case "photo" ->
          Events.event(type, actor)
              .put("restaurant", pick(restaurants))
              .put("url", "/photos/1.jpg");
      case "checkin" -> Events.checkin(actor).put("restaurant", pick(restaurants));
      case "like", "unlike" -> Events.about(pick(posts), type, actor);
      case "edit", "delete" -> {
        ObjectNode post = pick(posts);
        ObjectNode event = Events.about(post, type, actor(post));
        yield type.equals("edit") ? event.put("text", text) : event;
      }
      default ->
          Events.event(type, actor)
              .put("user", pick(users.stream().filter(user -> user != actor).toList()));
    };
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Stream<ObjectNode> posts() {
    return events.stream().filter(event -> POSTS.contains(type(event)));
  }

  private Stream<ObjectNode> ofType(String type) {
    return events.stream().filter(event -> type(event).equals(type));
  }

  private static Predicate<JsonNode> has(String field, long id) {
    return event -> event.path(field).asLong(-1) == id;
  }

  private static Predicate<JsonNode> names(JsonNode post) {
    return event -> Events.id(event.path("post")) == Events.id(post);
  }

  private static long actor(JsonNode event) {
    return event.path("actor").asLong();
  }

  private static String type(JsonNode event) {
    return event.path("type").asString();
  }
}
