package feedshift.harness.history;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * An event's content, as parsed.
 *
 * @param target the restaurant of a post, the user of a follow, or the author of the post named
 * @param postId the id of the post named, if any
 * @param by who ordered a takedown, or -1
 */
record Event(
    long actor,
    long id,
    long time,
    Type type,
    long target,
    long postId,
    int rating,
    String text,
    String url,
    long by) {
  enum Type {
    REVIEW,
    PHOTO,
    CHECKIN,
    LIKE,
    UNLIKE,
    EDIT,
    DELETE,
    FOLLOW,
    UNFOLLOW,
    MUTE,
    UNMUTE,
    BLOCK,
    UNBLOCK,
    COMMENT,
    HIDE,
    UNHIDE,
    CLOSE;

    private final String word = name().toLowerCase(Locale.ROOT);

    String word() {
      return word;
    }

    boolean isPost() {
      return this == REVIEW || this == PHOTO || this == CHECKIN;
    }

    /** Whether other events can name it, and it can have a rival. */
    boolean isPostOrComment() {
      return isPost() || this == COMMENT;
    }

    boolean isTakedown() {
      return this == HIDE || this == UNHIDE;
    }

    boolean namesUser() {
      return this == FOLLOW || this == UNFOLLOW || isRestriction();
    }

    boolean isRestriction() {
      return this == MUTE || this == UNMUTE || this == BLOCK || this == UNBLOCK;
    }

    /** Whether it turns a switch on. */
    boolean isOn() {
      return this == LIKE || this == FOLLOW || this == MUTE || this == BLOCK || this == HIDE;
    }

    boolean changesPost() {
      return this == EDIT || this == DELETE || isTakedown();
    }
  }

  Event(
      long actor,
      long id,
      long time,
      Type type,
      long target,
      long postId,
      int rating,
      String text,
      String url) {
    this(actor, id, time, type, target, postId, rating, text, url, -1);
  }

  static List<Event> parseLines(String lines) {
    return lines.lines().map(line -> parse(JsonMapper.shared().readTree(line))).toList();
  }

  private static Event parse(JsonNode json) {
    Type type = Type.valueOf(json.required("type").asString().toUpperCase(Locale.ROOT));
    JsonNode time = json.required("time");
    JsonNode post = json.path("post");
    JsonNode target =
        type.isPost()
            ? json.path("restaurant")
            : type.namesUser() ? json.path("user") : post.path("author");
    return new Event(
        json.required("actor").asLong(),
        json.required("id").asLong(),
        time.isNumber()
            ? time.longValue()
            : OffsetDateTime.parse(time.asString()).toInstant().toEpochMilli(),
        type,
        type == Type.CLOSE ? 0 : target.asLong(),
        post.path("id").asLong(0),
        json.path("rating").asInt(0),
        json.path("text").asString(""),
        json.path("url").asString(""),
        json.path("by").asLong(-1));
  }

  /** One of two spellings, which have to mean the same. */
  String toJson(boolean asStrings) {
    ObjectNode json = JsonMapper.shared().createObjectNode().put("type", type.word());
    json.putPOJO("actor", spell(actor, asStrings)).putPOJO("id", spell(id, asStrings));
    if (asStrings) {
      json.put(
          "time",
          java.time.format.DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
              Instant.ofEpochMilli(time).atOffset(ZoneOffset.ofHours(2))));
    } else {
      json.put("time", time);
    }
    if (type.isPost() || type.namesUser()) {
      json.putPOJO(type.isPost() ? "restaurant" : "user", spell(target, asStrings));
    } else if (type != Type.CLOSE) {
      json.putObject("post")
          .putPOJO("author", spell(target, asStrings))
          .putPOJO("id", spell(postId, asStrings));
    }
    if (rating != 0) {
      json.put("rating", rating);
    }
    if (!text.isEmpty()) {
      json.put("text", text);
    }
    if (!url.isEmpty()) {
      json.put("url", url);
    }
    if (by >= 0) {
      json.putPOJO("by", spell(by, asStrings));
    }
    return json.toString();
  }

  private static Object spell(long id, boolean asString) {
    return asString ? Long.toString(id) : Long.valueOf(id);
  }

  Identity identity() {
    return new Identity(actor, id);
  }

  /** The post that this event is, or names. */
  Identity post() {
    return type.isPost() ? identity() : new Identity(target, postId);
  }

  /** The post or comment that this event is, or changes. */
  Identity owner() {
    return type.isPostOrComment() ? identity() : post();
  }

  Place place() {
    return new Place(time, id, actor);
  }

  boolean isValid() {
    return !type.changesPost() || target == actor;
  }

  List<CounterKey> counters() {
    String plural = type.word() + "s";
    CounterKey own = new CounterKey("users", Long.toString(actor), plural);
    return switch (type) {
      case REVIEW, PHOTO, CHECKIN ->
          List.of(own, new CounterKey("restaurants", Long.toString(target), plural));
      case LIKE, UNLIKE -> List.of(own, new CounterKey("posts", post().toString(), plural));
      case FOLLOW, UNFOLLOW ->
          List.of(own, new CounterKey("users", Long.toString(target), type.word() + "ed"));
      case EDIT, DELETE -> List.of(own);
      case MUTE, UNMUTE, BLOCK, UNBLOCK, COMMENT, HIDE, UNHIDE, CLOSE -> List.of();
    };
  }

  /** Whether an entry shows this post or comment, leaving aside its text. */
  boolean matches(JsonNode entry) {
    return place().equals(Place.of(entry))
        && type.word().equals(entry.path("type").asString(""))
        && Long.toString(target)
            .equals(entry.at(type.isPost() ? "/restaurant" : "/post/author").asString(""))
        && postId == entry.at("/post/id").asLong(0)
        && rating == entry.path("rating").asInt(0)
        && url.equals(entry.path("url").asString(""));
  }
}
