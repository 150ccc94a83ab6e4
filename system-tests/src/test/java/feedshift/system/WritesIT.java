package feedshift.system;

import static feedshift.system.Events.about;
import static feedshift.system.Events.checkin;
import static feedshift.system.Events.id;
import static feedshift.system.Events.json;
import static feedshift.system.Events.lines;
import static feedshift.system.Events.newId;
import static feedshift.system.Events.pathOf;
import static feedshift.system.Events.review;
import static feedshift.system.Gateway.JSON;
import static feedshift.system.Gateway.NDJSON;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@UsesSharedCluster
class WritesIT {
  private final Cluster cluster;
  private final Gateway east;
  private final long user = newId();

  WritesIT(Cluster cluster) {
    this.cluster = cluster;
    east = cluster.east();
  }

  @Test
  void aRepeatChangesNothingHoweverItIsSpelledAndWhereverItIsSent() {
    ObjectNode event = checkin(user);
    ObjectNode respelled =
        event.deepCopy().put("id", "" + id(event)).put("time", "2023-11-15T03:43:20+05:30");
    Answer first = east.write(List.of(event, event));
    assertCounts(first, 1, 1);
    assertCounts(cluster.gateway("east", 2).write(respelled), 0, 1);
    Gateway west = cluster.west().withSession(first.session());
    assertThat(west.read("/v1/users/" + user + "/feed").ids()).containsExactly(id(event));
    assertCounts(west.write(event), 0, 1);
    assertThat(checkins(west)).isEqualTo(1);
  }

  @Test
  void aConflictIsListedAndTheRestIsSaved() {
    ObjectNode original = review(user, "first");
    east.save(List.of(original));
    JsonNode problem =
        east.write(List.of(checkin(user), original.deepCopy().put("text", "second"), checkin(user)))
            .problem(409);
    assertThat(problem.path("conflicts")).isEqualTo(json("[1]"));
    assertThat(checkins(east)).isEqualTo(2);
    assertThat(east.read(pathOf(original) + "?viewer=" + user).ok().path("text").asString())
        .isEqualTo("first");
  }

  @Test
  void takesBodiesAsRealToolsSendThem() throws IOException {
    Supplier<String> two = () -> lines(List.of(checkin(user), checkin(user)));
    assertCounts(east.write(NDJSON, two.get().replace("\n", "\r\n").getBytes(UTF_8)), 2, 0);
    assertCounts(
        east.write(NDJSON, ("\n" + two.get().replace("\n", "\n \r\n")).getBytes(UTF_8)), 2, 0);
    assertCounts(east.write(NDJSON, ("\ufeff" + two.get().strip()).getBytes(UTF_8)), 2, 0);
    assertCounts(east.write(NDJSON + "; charset=UTF-8", two.get().getBytes(UTF_8)), 2, 0);
    assertCounts(east.with("Content-Encoding", "gzip").write(NDJSON, Events.gzip(two.get())), 2, 0);
    byte[] chunked = two.get().getBytes(UTF_8);
    assertCounts(
        east.with("Content-Type", NDJSON)
            .sendOnce(
                "POST",
                "/v1/events",
                BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(chunked))),
        2,
        0);
    byte[] pretty = ("\ufeff" + checkin(user).toPrettyString()).getBytes(UTF_8);
    assertCounts(east.write(JSON + ";charset=utf-8", pretty), 1, 0);
    assertCounts(east.write("[]"), 0, 0);
    assertThat(checkins(east)).isEqualTo(13);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id | -1
          id | 9223372036854775808
          id | 1.5
          id | "12a"
          actor | null
          restaurant | true
          time | 1700000000
          time | 4102444800000
          time | "2023-11-14T22:13:20"
          type | "share"
          rating | 0
          rating | 6
          text | 7
          colour | "red"
          url | "/on/a/review"
          """)
  void anInvalidEventIsNamedAndNothingIsSaved(String field, String value) {
    assertRefused(review(user, "fine").set(field, json(value)), field);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id": 1.23457e+06} | write ids as strings or integers
          {"rating": "5"} | not a string
          {"time": "2026-01-01T12:00:00"} | +05:30
          {"rating": NaN} | token 'NaN'
          {"id": 1 | to separate Object entries
          // a note | comment?
          """)
  void aBadLineIsNamedWithItsCause(String line, String cause) {
    String body = checkin(user) + "\r\n\r\n" + line + "\r\n" + checkin(user);
    JsonNode problem = east.write(NDJSON, body.getBytes(UTF_8)).problem(400);
    assertThat(problem.path("line").asInt()).isEqualTo(3);
    assertThat(problem.path("detail").asString()).startsWith("event 1").endsWith(cause);
  }

  @Test
  void refusesWhatAnActorMayNotDo() {
    ObjectNode others = checkin(newId());
    assertRefused(about(others, "delete", user), "post");
    assertRefused(about(others, "edit", user).put("text", "mine now"), "post");
    assertRefused(Events.follow(user, user), "user");
  }

  @Test
  void refusesBodiesThatCannotBeRead() {
    String body = lines(List.of(checkin(user), review(user, "caf\u00e9")));
    assertThat(
            east.write(NDJSON, body.getBytes(StandardCharsets.ISO_8859_1))
                .problem(400)
                .path("position")
                .asInt())
        .isEqualTo(1);
    east.write(NDJSON, body.substring(0, body.length() - 5).getBytes(UTF_8)).problem(400);
    east.write("").problem(400);
    east.with("Content-Encoding", "gzip").write(NDJSON, body.getBytes(UTF_8)).problem(400);
    east.write("text/csv", body.getBytes(UTF_8)).problem(415);
    assertThat(checkins(east)).isZero();
  }

  @Test
  void fieldsMayReachTheirLimitsButNotPassThem() {
    String longest = "\u00e9".repeat(16 * 1024);
    ObjectNode post = review(user, longest).put("id", Long.MAX_VALUE).put("restaurant", 0);
    ObjectNode photo =
        Events.event("photo", user).put("id", 0).put("restaurant", 0).put("url", "u".repeat(4096));
    east.save(List.of(post, photo));
    JsonNode entries = east.read("/v1/users/" + user + "/feed").ok().path("entries");
    assertThat(entries.at("/0/id").stringValue()).isEqualTo("9223372036854775807");
    assertThat(entries.at("/0/text").asString()).isEqualTo(longest);
    assertThat(entries.at("/1/url")).isEqualTo(photo.path("url"));
    assertRefused(review(user, longest + "x"), "text");
    assertRefused(photo.put("url", "u".repeat(4097)), "url");
  }

  @Test
  void aRequestHoldsTenThousandEventsAndEightMebibytes() throws IOException {
    List<ObjectNode> events = Stream.generate(() -> checkin(user)).limit(10_001).toList();
    east.write(events).problem(413);
    String one = events.getFirst().toString();
    String full = one + " ".repeat((8 << 20) - one.length());
    east.write(full + " ").problem(413);
    east.with("Content-Encoding", "gzip").write(JSON, Events.gzip(full + " ")).problem(413);
    assertThat(checkins(east)).isZero();
    Gateway.settle(() -> east.write(full)).ok();
    east.save(events.subList(1, 10_001));
    assertThat(checkins(east)).isEqualTo(10_001);
  }

  private void assertRefused(JsonNode event, String field) {
    JsonNode problem = east.write(List.of(checkin(user), event)).problem(400);
    assertThat(problem.path("position").asInt()).isEqualTo(1);
    assertThat(problem.path("field").asString()).isEqualTo(field);
    assertThat(checkins(east)).isZero();
  }

  private int checkins(Gateway gateway) {
    return gateway
        .read("/v1/users/" + user + "/counters?viewer=" + user)
        .ok()
        .path("checkins")
        .asInt();
  }

  private static void assertCounts(Answer answer, int saved, int duplicates) {
    assertThat(answer.ok())
        .isEqualTo(json("{\"saved\":%d,\"duplicates\":%d}".formatted(saved, duplicates)));
  }
}
