package feedshift.core.event;

/**
 * The delete that an erased event proves, for a log that has lost the real one. It has its post's
 * identity, so it takes no id that the author may yet use. It raises no counter, since the real
 * delete may be sent again.
 */
public final class ImpliedDelete {
  /** With the identity, this time early in 2000 tells it from a delete that an app has sent. */
  private static final long TIME = 946_684_800_410L;

  private ImpliedDelete() {}

  /** That of the post which a post or an edit is about. */
  public static Event of(EventView erased) {
    return of(erased.actor(), PostState.postId(erased));
  }

  public static Event of(long author, long post) {
    return new Event(author, post, TIME, EventType.DELETE, author, post, 0, null, null);
  }

  /** The content hash of the one that has this identity. */
  public static long contentHash(long author, long post) {
    return of(author, post).contentHash();
  }

  public static boolean is(EventView event) {
    return event.type() == EventType.DELETE && is(event.time(), event.id(), event.post());
  }

  /** Whether a delete with these fields is one. */
  public static boolean is(long time, long id, long post) {
    return time == TIME && id == post;
  }
}
