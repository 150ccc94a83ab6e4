package feedshift.harness.history;

import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Two data centers that keep every promise in the plainest way: each answer is worked out afresh
 * from a set of events. Events become visible after a lag, a longer one abroad.
 */
final class ModelCluster {
  private static final long HOME_LAG = 100_000;
  private static final long LAG_ABROAD = 400_000;

  private record Saved(Event event, int home, long at) {}

  private final List<Saved> log = new ArrayList<>();

  Reply answer(Call call, long now) {
    if (call.isWrite()) {
      return write(call, now);
    }
    if (call.isExport()) {
      return export("", log.stream().map(Saved::event).distinct().toList());
    }
    if (call.needsAdminToken() && !call.passesHotSets()) {
      return reply(200, "{\"shards\":[{\"shard\":0,\"epoch\":1,\"serving\":\"list\"}]}", "0");
    }
    // A session's header is the time of its last call, and it waits until all of that has spread.
    String[] cursor = parameter(call.path(), "cursor", "").split("-", -1);
    String session =
        call.headers()
            .getOrDefault(Call.SESSION_HEADER, cursor.length > 1 ? cursor[2] : "-1000000");
    if (now - Long.parseLong(session) < LAG_ABROAD) {
      return Reply.none("not caught up");
    }
    long viewer =
        Long.parseLong(
            call.path().matches("/v1/users/\\d+/(feed|follows).*")
                ? call.path().split("/", -1)[3]
                : parameter(call.path(), "viewer", "-1"));
    List<Event> visible =
        log.stream()
            .filter(saved ->
                saved.home == call.dc()
                    ? saved.event.actor() == viewer || saved.at + HOME_LAG <= now
                    : saved.at + LAG_ABROAD <= now)
            .map(Saved::event)
            .distinct()
            .toList();
    return read(call.path(), visible, Long.toString(now));
  }

  static Reply export(String position, List<Event> events) {
    return new Reply(
        200,
        Map.of(ExportCheck.POSITION_HEADER, position),
        String.join("\n", events.stream().map(event -> event.toJson(true)).toList()));
  }

  private Reply write(Call call, long now) {
    List<Event> events = Event.parseLines(call.body());
    if (!events.stream().allMatch(Event::isValid)) {
      return reply(400, "{}", Long.toString(now));
    }
    List<Integer> conflicts = new ArrayList<>();
    int saved = 0;
    for (int i = 0; i < events.size(); i++) {
      Event event = events.get(i);
      List<Event> known =
          log.stream()
              .filter(other ->
                  other.event.identity().equals(event.identity())
                      && (other.home == call.dc() || other.at + LAG_ABROAD <= now))
              .map(Saved::event)
              .toList();
      if (known.isEmpty()) {
        log.add(new Saved(event, call.dc(), now));
        saved++;
      } else if (!known.contains(event)) {
        conflicts.add(i);
      }
    }
    return conflicts.isEmpty()
        ? reply(
            200,
            "{\"saved\":" + saved + ",\"duplicates\":" + (events.size() - saved) + "}",
            Long.toString(now))
        : reply(409, "{\"conflicts\":" + conflicts + "}", Long.toString(now));
  }

  static Reply reply(int status, String body, String session) {
    return new Reply(
        status,
        Map.of(
            "Feedshift-Session",
            session,
            "Feedshift-Store",
            "list",
            "Feedshift-Shard",
            "0",
            "Feedshift-Epoch",
            "1"),
        body);
  }

  /** The right answer to a read, for a state of exactly these events. */
  static Reply read(String path, List<Event> events, String session) {
    String[] parts = URI.create(path).getPath().substring("/v1/".length()).split("/", -1);
    Map<CounterKey, Long> counts =
        events.stream()
            .flatMap(event -> event.counters().stream())
            .collect(Collectors.groupingBy(key -> key, Collectors.counting()));
    ObjectNode body = JsonMapper.shared().createObjectNode();
    if (parts.length == 1) {
      for (String kind : CounterKey.KINDS) {
        ObjectNode subjects = body.putObject(kind);
        for (String subject : parameter(path, kind, "0").split(",", -1)) {
          subjects.set(subject, counters(counts, kind, subject));
        }
      }
    } else if (parts[parts.length - 1].equals("counters")) {
      body =
          parts.length == 5
              ? counters(counts, "posts", parts[1] + ":" + parts[3])
              : counters(counts, parts[0], parts[1]);
    } else if (parts[2].equals("rating")) {
      List<Event> reviews =
          feed(parts, events).stream().filter(post -> post.type() == Event.Type.REVIEW).toList();
      body.put("reviews", reviews.size())
          .put("stars", reviews.stream().mapToInt(Event::rating).sum());
    } else if (parts[2].equals("follows")) {
      body.put(
          "follows",
          follows(Long.parseLong(parts[1]), events).getOrDefault(Long.parseLong(parts[3]), false));
    } else if (parts.length == 4) {
      Identity identity = new Identity(Long.parseLong(parts[1]), Long.parseLong(parts[3]));
      Event post = posts(events).get(identity);
      if (post == null || deleted(events).contains(identity)) {
        return reply(post == null ? 404 : 410, "{}", session);
      }
      body = entry(post, events, counts);
    } else {
      int limit = Integer.parseInt(parameter(path, "limit", "50"));
      // A top lists every entry of the feed. A refresh's cursor adds the new top and the session.
      String[] cursor = parameter(path, "cursor", "").split("-", -1);
      Place after = cursor[0].isEmpty() ? Place.TOP : place(cursor[0]);
      String had = parameter(path, "newer_than", "");
      List<Event> whole = feed(parts, events);
      String top =
          cursor.length > 1
              ? cursor[1]
              : whole.stream()
                  .map(ModelCluster::token)
                  .filter(token -> !had.contains(token))
                  .collect(Collectors.joining("", had, ""));
      List<Event> feed =
          whole.stream()
              .filter(post -> after.isAbove(post.place()))
              .filter(post -> top.contains(token(post)) && !had.contains(token(post)))
              .toList();
      ArrayNode entries = body.putArray("entries");
      feed.stream().limit(limit).forEach(post -> entries.add(entry(post, events, counts)));
      String rest = had.isEmpty() ? "" : "-" + top + "-" + session;
      body.put("next", feed.size() > limit ? token(feed.get(limit - 1)) + rest : null);
      if (!feed.isEmpty()) {
        body.put("top", top);
      }
    }
    return reply(200, body.toString(), session);
  }

  static String token(Event post) {
    return "_" + post.time() + "_" + post.id() + "_" + post.actor() + "_";
  }

  private static Place place(String token) {
    long[] parts = Arrays.stream(token.split("_")).skip(1).mapToLong(Long::parseLong).toArray();
    return new Place(parts[0], parts[1], parts[2]);
  }

  private static Map<Long, Boolean> follows(long owner, List<Event> events) {
    Map<Long, Boolean> follows = new HashMap<>();
    events.stream()
        .filter(event -> event.type().namesUser() && event.actor() == owner)
        .sorted(Comparator.comparing(Event::place))
        .forEach(event -> follows.put(event.target(), event.type() == Event.Type.FOLLOW));
    return follows;
  }

  private static List<Event> feed(String[] parts, List<Event> events) {
    long owner = Long.parseLong(parts[1]);
    Map<Long, Boolean> follows = follows(owner, parts[2].equals("feed") ? events : List.of());
    follows.put(owner, true);
    Set<Identity> deleted = deleted(events);
    return posts(events).values().stream()
        .filter(post ->
            parts[0].equals("restaurants")
                ? post.target() == owner
                : follows.getOrDefault(post.actor(), false))
        .filter(post -> !deleted.contains(post.identity()))
        .sorted(Comparator.comparing(Event::place).reversed())
        .toList();
  }

  private static Map<Identity, Event> posts(List<Event> events) {
    return events.stream()
        .filter(event -> event.type().isPost())
        .collect(
            Collectors.toMap(
                Event::identity,
                event -> event,
                (a, b) -> a.text().compareTo(b.text()) > 0 ? a : b));
  }

  private static Set<Identity> deleted(List<Event> events) {
    return events.stream()
        .filter(event -> event.type() == Event.Type.DELETE)
        .map(Event::post)
        .collect(Collectors.toSet());
  }

  private static ObjectNode entry(Event post, List<Event> events, Map<CounterKey, Long> counts) {
    String text =
        events.stream()
            .filter(
                event -> event.type() == Event.Type.EDIT && event.post().equals(post.identity()))
            .max(Comparator.comparing(Event::place))
            .orElse(post)
            .text();
    ObjectNode entry =
        JsonMapper.shared()
            .createObjectNode()
            .put("id", "" + post.id())
            .put("author", "" + post.actor())
            .put("time", post.time())
            .put("type", post.type().word())
            .put("restaurant", "" + post.target())
            .put("rating", post.rating())
            .put("text", text)
            .put("url", post.url());
    entry
        .putObject("counters")
        .set("post", counters(counts, "posts", post.identity().toString()))
        .set("author", counters(counts, "users", "" + post.actor()))
        .set("restaurant", counters(counts, "restaurants", "" + post.target()));
    return entry;
  }

  private static ObjectNode counters(Map<CounterKey, Long> counts, String kind, String subject) {
    ObjectNode values = JsonMapper.shared().createObjectNode();
    CounterKey.namesOf(kind)
        .forEach(
            name -> values.put(name, counts.getOrDefault(new CounterKey(kind, subject, name), 0L)));
    return values;
  }

  private static String parameter(String path, String name, String otherwise) {
    return path.matches(".*[?&]" + name + "=.*")
        ? path.replaceFirst(".*[?&]" + name + "=([^&]*).*", "$1")
        : otherwise;
  }
}
