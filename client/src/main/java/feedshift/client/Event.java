package feedshift.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Something that a user did, as in {@code Event.of(actor, id, time).like(post)}. Immutable. */
public final class Event {
  private final long actor;
  private final long millis;
  private final byte[] json;

  private Event(ObjectNode fields) {
    actor = fields.path("actor").asLong();
    millis = fields.path("time").asLong();
    json = Answer.JSON.writeValueAsBytes(fields);
  }

  /**
   * Begins an event. The actor and id are its identity for ever, so a repeat must have the same id
   * and time.
   */
  public static Draft of(long actor, long id, Instant time) {
    return new Draft(actor, id, time);
  }

  long actor() {
    return actor;
  }

  long millis() {
    return millis;
  }

  byte[] json() {
    return json;
  }

  @Override
  public String toString() {
    return new String(json, UTF_8);
  }

  /** An event that has no type yet. */
  public record Draft(long actor, long id, Instant time) {
    public Event review(long restaurant, int rating, String text) {
      return new Event(
          fields("review").put("restaurant", restaurant).put("rating", rating).put("text", text));
    }

    public Event photo(long restaurant, String url, @Nullable String text) {
      return new Event(
          fields("photo").put("restaurant", restaurant).put("url", url).put("text", text));
    }

    public Event checkin(long restaurant, @Nullable String text) {
      return new Event(fields("checkin").put("restaurant", restaurant).put("text", text));
    }

    public Event like(PostId post) {
      return new Event(about("like", post));
    }

    public Event unlike(PostId post) {
      return new Event(about("unlike", post));
    }

    /** Comments on a post, or replies to a comment. */
    public Event comment(PostId post, String text) {
      return new Event(about("comment", post).put("text", text));
    }

    /** Changes the text of one of the actor's own posts or comments. */
    public Event edit(long postId, String text) {
      return new Event(about("edit", new PostId(actor, postId)).put("text", text));
    }

    /** Deletes one of the actor's own posts or comments, for good. */
    public Event delete(long postId) {
      return new Event(about("delete", new PostId(actor, postId)));
    }

    /**
     * Takes one of the actor's posts or comments down, until an {@link #unhide}.
     *
     * @param by who ordered it, which exports and the stream keep
     */
    public Event hide(long postId, @Nullable Long by) {
      return new Event(about("hide", new PostId(actor, postId)).put("by", by));
    }

    public Event unhide(long postId, @Nullable Long by) {
      return new Event(about("unhide", new PostId(actor, postId)).put("by", by));
    }

    /** Ends the actor's account, for good, with all of its posts, comments and follows. */
    public Event close() {
      return new Event(fields("close"));
    }

    public Event follow(long user) {
      return new Event(fields("follow").put("user", user));
    }

    public Event unfollow(long user) {
      return new Event(fields("unfollow").put("user", user));
    }

    /** Keeps a user's posts out of the actor's home feed. */
    public Event mute(long user) {
      return new Event(fields("mute").put("user", user));
    }

    public Event unmute(long user) {
      return new Event(fields("unmute").put("user", user));
    }

    /**
     * Keeps each of the two users out of every page and list that the other reads as its viewer.
     */
    public Event block(long user) {
      return new Event(fields("block").put("user", user));
    }

    public Event unblock(long user) {
      return new Event(fields("unblock").put("user", user));
    }

    private ObjectNode about(String type, PostId post) {
      ObjectNode fields = fields(type);
      fields.putObject("post").put("author", post.author()).put("id", post.id());
      return fields;
    }

    private ObjectNode fields(String type) {
      return Answer.JSON
          .createObjectNode()
          .put("id", id)
          .put("actor", actor)
          .put("time", time.toEpochMilli())
          .put("type", type);
    }
  }
}
