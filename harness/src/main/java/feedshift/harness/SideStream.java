package feedshift.harness;

/**
 * Events that a shape sends beside the main stream, equally many in each data center. Like the main
 * stream, it numbers the events of each kind from 0: even in the east and odd in the west.
 *
 * @param historyEvents how many of each data center's events are loaded with the history
 * @param pace when the rest are sent
 */
record SideStream(String name, Mix mix, long historyEvents, Pace pace, Rules rules) {
  /** Who does what to whom. Every number that these methods take is the stream's own. */
  interface Rules {
    /** Is not asked about an edit or a delete, whose actor is the post's author. */
    int actor(Kind kind, long number);

    /** A followed user, or the workload's number for a post. Is not asked about a post. */
    int subject(Workload workload, Kind kind, long number);

    /** The time that an event carries, given when it is due. */
    default long time(long position, long roll, long dueMs) {
      return dueMs;
    }
  }
}
