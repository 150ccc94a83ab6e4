package feedshift.views.feeds;

import org.jspecify.annotations.Nullable;

/**
 * What keeps any event from being heavy. Past each limit a shard writes references instead of
 * entries, which changes no answer.
 *
 * @param mostFollowers an author with more followers in the shard gets a shared row
 * @param mostPerAuthor the most entries of one author that one step gives one home feed
 * @param baseEntries the home feed entries that a step may always write in the shard
 * @param entriesPerEvent what each post or follow adds to that
 * @param roomBytes what the shard may grow by
 * @param aimBytes what a step that would pass that aims at instead
 * @param onNoRoom hears of such a step first, and may throw to stop it
 * @param withheld counts the entries that are not written, if anyone wants to know
 */
public record FanOutLimits(
    int mostFollowers,
    int mostPerAuthor,
    long baseEntries,
    int entriesPerEvent,
    long roomBytes,
    long aimBytes,
    Runnable onNoRoom,
    @Nullable WithheldEntries withheld) {
  private static final int MOST_FOLLOWERS_IN_ALL_SHARDS = 1 << 14;
  private static final int LEAST_FOLLOWERS = 64;

  /** More than the longest page. */
  private static final int MOST_PER_AUTHOR = 256;

  private static final int BASE_ENTRIES_IN_ALL_SHARDS = 1 << 18;

  /** Several times what the usual post or follow costs. */
  private static final int ENTRIES_PER_EVENT = 200;

  public FanOutLimits(int mostFollowers, int mostPerAuthor, long baseEntries, int entriesPerEvent) {
    this(
        mostFollowers,
        mostPerAuthor,
        baseEntries,
        entriesPerEvent,
        Long.MAX_VALUE,
        Long.MAX_VALUE,
        () -> {},
        null);
  }

  /** The limits of a live step. A heap of less than a few dozen megabytes lowers them. */
  public static FanOutLimits of(long heapBytes, int feedShards) {
    int followers = Math.max(LEAST_FOLLOWERS, MOST_FOLLOWERS_IN_ALL_SHARDS / feedShards);
    return new FanOutLimits(
        Math.clamp(heapBytes >> 16, 1, followers),
        Math.clamp(heapBytes >> 14, 1, MOST_PER_AUTHOR),
        Math.min(heapBytes >> 8, BASE_ENTRIES_IN_ALL_SHARDS) / feedShards,
        Math.clamp(heapBytes >> 16, 1, ENTRIES_PER_EVENT));
  }

  /**
   * A step that would pass the room aims at half of it, since a store that is left full would
   * refuse writes.
   */
  public FanOutLimits within(long room, Runnable onNoRoom) {
    return within(room, room / 2, onNoRoom);
  }

  public FanOutLimits within(long room, long aim, Runnable onNoRoom) {
    return new FanOutLimits(
        mostFollowers, mostPerAuthor, baseEntries, entriesPerEvent, room, aim, onNoRoom, withheld);
  }

  public FanOutLimits withMoreRoom(long bytes) {
    return roomBytes == Long.MAX_VALUE ? this : within(roomBytes + bytes, aimBytes, onNoRoom);
  }

  public FanOutLimits countingIn(WithheldEntries count) {
    return new FanOutLimits(
        mostFollowers,
        mostPerAuthor,
        baseEntries,
        entriesPerEvent,
        roomBytes,
        aimBytes,
        onNoRoom,
        count);
  }

  public boolean isForReplay() {
    return baseEntries == Long.MAX_VALUE;
  }

  /**
   * For a replay. No cut waits for it, so it can write many times the entries that live steps wrote
   * for the same events.
   */
  public FanOutLimits forReplay() {
    return new FanOutLimits(mostFollowers, mostPerAuthor, Long.MAX_VALUE, 0);
  }
}
