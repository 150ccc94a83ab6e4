package feedshift.system;

import static feedshift.system.Events.about;
import static feedshift.system.Events.checkin;
import static feedshift.system.Events.id;
import static feedshift.system.Events.json;
import static feedshift.system.Events.newId;
import static feedshift.system.Events.pathOf;
import static feedshift.system.Events.review;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@UsesSharedCluster
class ReadsIT {
  private final Cluster cluster;
  private final Gateway east;
  private final long user = newId();

  ReadsIT(Cluster cluster) {
    this.cluster = cluster;
    east = cluster.east();
  }

  @Test
  void answersDoNotDependOnTheOrderOrPlaceOfArrival() {
    Town town = new Town();
    List<ObjectNode> events = new ArrayList<>(town.next(400));
    Collections.shuffle(events, new Random(2));
    east.save(events.subList(0, 250));
    cluster.west().save(events.subList(150, 400));
    town.awaitIn(cluster);
  }

  @Test
  void aWriterSeesTheirWritesAtOnceThroughAnyGateway() {
    Gateway other = cluster.gateway("east", 2);
    for (int i = 0; i < 20; i++) {
      ObjectNode post = checkin(user);
      east.save(List.of(post));
      assertThat(other.read("/v1/users/" + user + "/feed").ids()).startsWith(id(post));
      String restaurant = "/v1/restaurants/" + post.path("restaurant") + "/feed?viewer=" + user;
      assertThat(other.read(restaurant).ids()).containsExactly(id(post));
    }
  }

  @Test
  void aSessionCarriesOwnWritesToTheOtherDataCenter() {
    Gateway west = cluster.west();
    for (int i = 0; i < 5; i++) {
      ObjectNode post = checkin(user);
      west.withSession(east.save(List.of(post)).session()).read(pathOf(post)).ok();
    }
    east.withSession("garbage").get("/v1/users/1/feed").problem(400);
  }

  @Test
  void aPostIsUnknownThenEditedThenGoneForGood() {
    ObjectNode post = review(user, "first");
    String path = pathOf(post) + "?viewer=" + user;
    east.save(List.of(about(post, "edit", user).put("text", "second"), about(post, "like", user)));
    east.read(path).problem(404);
    east.save(List.of(post));
    assertThat(east.read(path).ok().path("text").asString()).isEqualTo("second");
    east.save(List.of(about(post, "delete", user)));
    east.save(List.of(post, about(post, "edit", user).put("text", "third")));
    east.read(path).problem(410);
    assertThat(east.read(pathOf(post) + "/counters?viewer=" + user).ok())
        .isEqualTo(json("{\"likes\":1,\"unlikes\":0}"));
  }

  @Test
  void pagesAreFullUntilTheFeedEnds() {
    List<ObjectNode> posts = Stream.generate(() -> checkin(user)).limit(250).toList();
    east.save(posts);
    List<Long> ids = posts.reversed().stream().map(Events::id).toList();
    String path = "/v1/users/" + user + "/feed";
    assertThat(east.read(path).ids()).isEqualTo(ids.subList(0, 50));
    assertThat(east.read(path + "?limit=1").ids()).isEqualTo(ids.subList(0, 1));
    Answer first = east.read(path + "?limit=200");
    assertThat(first.ids()).isEqualTo(ids.subList(0, 200));
    assertThat(first.header("Feedshift-Store")).isEqualTo(cluster.firstStore());
    assertThat(Integer.parseInt(first.header("Feedshift-Shard"))).isBetween(0, Cluster.SHARDS - 1);
    Answer last = east.read(path + "?cursor=" + first.ok().path("next").asString());
    assertThat(last.ids()).isEqualTo(ids.subList(200, 250));
    assertThat(last.ok().path("next").isNull()).isTrue();
    assertThat(east.read("/v1/users/" + newId() + "/posts").ok())
        .isEqualTo(json("{\"entries\":[],\"top\":\"AAEAAACN3DeY\",\"next\":null}"));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 8_000})
  void aBatchOfPostsHasWhatEachOnesOwnCallGives(int textBytes) {
    List<ObjectNode> posts =
        Stream.generate(() -> review(newId(), "x".repeat(textBytes))).limit(198).toList();
    ObjectNode deleted = review(user, "gone");
    ObjectNode unknown = checkin(user);
    Gateway reader = east.withSession(east.save(posts).session());
    east.save(List.of(deleted, about(deleted, "delete", user), about(posts.get(7), "like", user)));
    String path =
        Stream.concat(posts.stream(), Stream.of(deleted, unknown))
            .map(ReadsIT::keyOf)
            .collect(Collectors.joining(",", "/v1/posts?viewer=" + user + "&ids=", ""));
    JsonNode batch = reader.read(path).ok().path("posts");
    assertThat(batch).hasSize(200);
    assertThat(batch.get(keyOf(deleted)).isNull()).isTrue();
    assertThat(batch.get(keyOf(unknown)).isNull()).isTrue();
    assertThat(batch.get(keyOf(posts.get(7))).at("/counters/post/likes").asInt()).isEqualTo(1);
    for (ObjectNode post : posts) {
      assertThat(batch.get(keyOf(post)))
          .isEqualTo(reader.read(pathOf(post) + "?viewer=" + user).ok());
    }
    assertThat(east.get(path + ",1:1").problem(400).path("field").asString()).isEqualTo("ids");
  }

  private static String keyOf(ObjectNode post) {
    return post.path("actor").asString() + ":" + id(post);
  }

  @Test
  void readsTheCountersOfFiveHundredSubjectsAtOnce() {
    ObjectNode post = checkin(user);
    east.save(List.of(post, about(post, "like", user)));
    String key = user + ":" + id(post);
    String restaurant = post.path("restaurant").asString();
    String unknown =
        Stream.generate(() -> "," + newId() + ":" + newId())
            .limit(497)
            .collect(Collectors.joining());
    String path =
        "/v1/counters?viewer=%d&users=%d&restaurants=%s&posts=%s%s"
            .formatted(user, user, restaurant, key, unknown);
    JsonNode counters = east.read(path).ok();
    assertThat(counters.at("/users/" + user + "/checkins").asInt()).isEqualTo(1);
    assertThat(counters.at("/restaurants/" + restaurant + "/checkins").asInt()).isEqualTo(1);
    assertThat(counters.path("posts").path(key).path("likes").asInt()).isEqualTo(1);
    assertThat(counters.path("posts"))
        .hasSize(498)
        .filteredOn(json("{\"likes\":0,\"unlikes\":0}")::equals)
        .hasSize(497);
    east.get(path + ",1:1").problem(400);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/users/abc/feed", "/v1/users/-1/posts", "/v1/restaurants/9223372036854775808/feed",
            "/v1/users/1/posts/x",
        "/v1/users/1/feed?limit=0", "/v1/users/1/feed?limit=201", "/v1/users/1/feed?limit=ten",
            "/v1/users/1/feed?cursor=garbage",
        "/v1/users/1/posts?viewer=me", "/v1/counters?users=1,,2", "/v1/counters?posts=42",
            "/v1/posts?ids=42"
      })
  void aBadParameterIsNamed(String path) {
    assertThat(east.get(path).problem(400).path("field").asString()).isNotEmpty();
  }
}
