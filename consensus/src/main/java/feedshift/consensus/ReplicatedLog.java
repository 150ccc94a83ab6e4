package feedshift.consensus;

/**
 * One replica of a Raft group's log, which is kept for ever. Indexes start at 1. Some hold Raft's
 * own records, which the listener and readers never see. Use it on the loop that it was opened on,
 * except where a method says otherwise.
 *
 * <p>A replica cannot tell an old disk from a current one. So after every start it neither votes
 * nor counts toward a majority until it is <em>current</em>: it has copied the log of a leader that
 * the other members confirmed, or, with every member present, the most complete log.
 */
public interface ReplicatedLog {
  /** Follows the log, on its loop. */
  interface Listener {
    /**
     * An entry is in this replica's log, and may yet be truncated. Called before the entry counts
     * toward a majority. When the replica becomes current, it has been called for every entry that
     * {@link #committed} has not.
     */
    default void appended(long index, byte[] entry) {}

    /** The entries from this index on were not committed, and are gone. */
    default void truncatedFrom(long index) {}

    /** Another member is rejoining, and may have come back with an old disk. */
    default void peerRejoins() {}

    /** The lineage for a group that has none, or 0 to ask again. Only the first member is asked. */
    default long newLineage() {
      return 1;
    }

    /** Called once for each entry after the index given at opening, in order. */
    void committed(long index, byte[] entry);

    /**
     * True: this replica leads, and has passed every earlier leader's entries to {@link
     * #committed}. False: it no longer leads, and entries that it appended may or may not commit.
     */
    void leading(boolean leading);
  }

  /** Receives entries, and returns false to stop. */
  @FunctionalInterface
  interface Visitor {
    boolean visit(long index, byte[] bytes, int offset, int length);
  }

  /**
   * Appends an entry of at most 16 MiB, if this replica leads. Entries commit in the order of the
   * calls, after a sync on a majority. If one does not commit, no later one of this leadership
   * does, and {@link Listener#leading} is called with false. The caller bounds how many are in
   * flight, to at most 64.
   */
  void append(byte[] entry);

  /** Whether the replica is current. Safe on any thread. */
  boolean isCurrent();

  /**
   * Tells this log from any other that has had the same members, such as one from before a refill.
   * It is 0 while unknown, and never once the replica has been current. Safe on any thread.
   */
  long lineage();

  /** The node thought to lead, or {@link Refused#NO_LEADER}. Safe on any thread. */
  int leader();

  /** The highest index that is known to be committed and has been delivered. Safe on any thread. */
  long committedIndex();

  /**
   * Reads committed entries from disk, from an index on, until the visitor stops or they end. Safe
   * on any thread. On a damaged entry it throws {@link DamagedData} and starts a repair from a
   * peer.
   */
  void read(long fromIndex, Visitor visitor);

  /** Asks another member to lead, because this one cannot do its job. */
  void handOver();
}
