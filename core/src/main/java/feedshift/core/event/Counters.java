package feedshift.core.event;

import java.util.List;

/** The counters of each kind of subject, and the one rule for which of them an event raises. */
public final class Counters {
  /** A kind of subject, with its counters' names in slot order. */
  public enum Subject {
    USER(
        "reviews photos checkins likes unlikes edits deletes follows unfollows followed unfollowed"),
    RESTAURANT("reviews photos checkins"),
    POST("likes unlikes");

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable
    private final List<String> names;

    Subject(String names) {
      this.names = List.of(names.split(" ", -1));
    }

    public List<String> names() {
      return names;
    }

    public int slots() {
      return names.size();
    }
  }

  /** Receives one counter to raise by one. */
  @FunctionalInterface
  public interface Sink {
    /** The key is a user, a restaurant, or a post's author; {@code post} is 0 but for a post. */
    void raise(Subject subject, long key, long post, int slot);
  }

  private static final int FOLLOWED = Subject.USER.names().indexOf("followed");

  private Counters() {}

  public static void count(EventView event, Sink sink) {
    if (ImpliedDelete.is(event) || !event.type().isCounted()) {
      return;
    }
    sink.raise(Subject.USER, event.actor(), 0, actorSlot(event.type()));
    countForOthers(event, sink);
  }

  /** The counter that an event of the first nine types raises for its actor. */
  public static int actorSlot(EventType type) {
    return type.ordinal();
  }

  /** Raises all but the actor's counter. */
  public static void countForOthers(EventView event, Sink sink) {
    int type = event.type().ordinal();
    switch (event.type()) {
      case REVIEW, PHOTO, CHECKIN -> sink.raise(Subject.RESTAURANT, event.subject(), 0, type);
      case LIKE, UNLIKE ->
          sink.raise(Subject.POST, event.subject(), event.post(), type - EventType.LIKE.ordinal());
      case FOLLOW, UNFOLLOW ->
          sink.raise(
              Subject.USER, event.subject(), 0, FOLLOWED + type - EventType.FOLLOW.ordinal());
      case EDIT, DELETE, MUTE, UNMUTE, BLOCK, UNBLOCK, COMMENT, HIDE, UNHIDE, CLOSE -> {}
    }
  }
}
