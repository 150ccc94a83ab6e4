package feedshift.gateway.query;

import feedshift.core.event.Counters.Subject;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.gateway.http.JsonOut;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;

/** The JSON of feed entries, counters and exported events. */
public final class EventJson {
  private static final byte[] ID = JsonOut.encodeName("id");
  private static final byte[] ACTOR = JsonOut.encodeName("actor");
  private static final byte[] AUTHOR = JsonOut.encodeName("author");
  private static final byte[] TIME = JsonOut.encodeName("time");
  private static final byte[] TYPE = JsonOut.encodeName("type");
  private static final byte[] RESTAURANT = JsonOut.encodeName("restaurant");
  private static final byte[] RATING = JsonOut.encodeName("rating");
  private static final byte[] TEXT = JsonOut.encodeName("text");
  private static final byte[] URL = JsonOut.encodeName("url");
  private static final byte[] POST = JsonOut.encodeName("post");
  private static final byte[] USER = JsonOut.encodeName("user");
  private static final byte[] BY = JsonOut.encodeName("by");
  private static final byte[] COUNTERS = JsonOut.encodeName("counters");
  private static final byte[][] TYPE_NAMES =
      Arrays.stream(EventType.values())
          .map(type -> type.toString().getBytes(StandardCharsets.UTF_8))
          .toArray(byte[][]::new);
  private static final byte[][][] COUNTER_NAMES =
      Arrays.stream(Subject.values())
          .map(subject -> subject.names().stream().map(JsonOut::encodeName).toArray(byte[][]::new))
          .toArray(byte[][][]::new);

  /** An entry shows only its author's first counters: those of the three kinds of post. */
  private static final int AUTHOR_SLOTS = 3;

  private EventJson() {}

  static void writeEntry(JsonOut json, Event post, Values values, int postIndex, int authorIndex) {
    writeFields(json.beginObject(), post, AUTHOR);
    json.name(COUNTERS).beginObject();
    writeCounters(json.name(POST), values.posts, postIndex, Subject.POST.slots());
    writeCounters(json.name(AUTHOR), values.users, authorIndex, AUTHOR_SLOTS);
    if (post.type().isPost()) {
      int restaurant = values.restaurants.keys.indexOf(post.subject());
      writeCounters(
          json.name(RESTAURANT), values.restaurants, restaurant, Subject.RESTAURANT.slots());
    }
    endWithIncluded(json.endObject(), values, postIndex);
  }

  /** An item of a post's list of comments. */
  static void writeComment(JsonOut json, Event comment, Values values, int postIndex) {
    json.beginObject().name(ID).id(comment.id()).name(AUTHOR).id(comment.actor());
    json.name(TIME).number(comment.time()).name(TEXT).text(Objects.requireNonNull(comment.text()));
    endWithIncluded(json, values, postIndex);
  }

  private static void endWithIncluded(JsonOut json, Values values, int postIndex) {
    EntryLikes likes = values.likes();
    if (likes != null) {
      likes.write(json, postIndex);
    }
    CommentCounts comments = values.commentCounts();
    if (comments != null) {
      comments.write(json, postIndex);
    }
    json.endObject();
  }

  static void writeCounters(JsonOut json, Values.Column column, int index, int slots) {
    writeOpenCounters(json, column, index, slots).endObject();
  }

  static JsonOut writeOpenCounters(JsonOut json, Values.Column column, int index, int slots) {
    byte[][] names = COUNTER_NAMES[column.subject.ordinal()];
    json.beginObject();
    for (int slot = 0; slot < slots; slot++) {
      json.name(names[slot]).number(column.counter(index, slot));
    }
    return json;
  }

  /** An event in the form that a write takes, without its last brace. */
  public static void writeOpenEvent(JsonOut json, EventView event) {
    writeFields(json.beginObject(), event.toEvent(), ACTOR);
    if (event.isErased()) {
      json.name("erased").string(HexFormat.of().toHexDigits(event.contentHash()));
    }
  }

  private static void writeFields(JsonOut json, Event event, byte[] actorName) {
    json.name(ID).id(event.id()).name(actorName).id(event.actor()).name(TIME).number(event.time());
    json.name(TYPE).text(TYPE_NAMES[event.type().ordinal()]);
    if (event.type().namesPost()) {
      json.name(POST)
          .beginObject()
          .name(AUTHOR)
          .id(event.subject())
          .name(ID)
          .id(event.post())
          .endObject();
    } else if (event.type() != EventType.CLOSE) {
      json.name(event.type().isPost() ? RESTAURANT : USER).id(event.subject());
    }
    if (event.type() == EventType.REVIEW) {
      json.name(RATING).number(event.rating());
    }
    if (event.url() != null) {
      json.name(URL).text(event.url());
    }
    if (event.text() != null) {
      json.name(TEXT).text(event.text());
    }
    if (event.by() != Event.NOBODY) {
      json.name(BY).id(event.by());
    }
  }
}
