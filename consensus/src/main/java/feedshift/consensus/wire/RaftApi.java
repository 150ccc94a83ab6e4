package feedshift.consensus.wire;

import feedshift.consensus.segment.ArchiveCatalog;
import feedshift.consensus.segment.Entry;
import feedshift.consensus.segment.Position;
import feedshift.runtime.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between the replicas of a group. */
public final class RaftApi {
  public static final Method<Envelope, Method.None> RAFT =
      Method.of(1, "raft.message", Envelope.class, Method.None.class);
  public static final Method<Survey, Surveyed> SURVEY =
      Method.of(2, "raft.survey", Survey.class, Surveyed.class);
  public static final Method<Copy, Entries> COPY =
      Method.of(3, "raft.copy", Copy.class, Entries.class);
  public static final Method<Mend, Entries> MEND =
      Method.of(4, "raft.mend", Mend.class, Entries.class);
  public static final Method<AskSnapshot, Snapshot> SNAPSHOT =
      Method.of(5, "raft.snapshot", AskSnapshot.class, Snapshot.class);

  /**
   * Carries an {@link Append} as a call. TCP's acknowledgements then travel with the messages. On a
   * connection that is used in only one direction, each is a packet of its own.
   */
  public static final Method<Envelope, Response> RAFT_CALL =
      Method.of(6, "raft.message", Envelope.class, Response.class);

  /** Answers with its request: see {@link PathWatch}. */
  public static final Method<Padding, Padding> ECHO =
      Method.of(7, "raft.echo", Padding.class, Padding.class);

  /** Asks for a receipt: see {@link RestartProof}. */
  public static final Method<AskReceipt, Receipt> RECEIPT =
      Method.of(8, "raft.receipt", AskReceipt.class, Receipt.class);

  /** A learner's survey of the holder of its seat, by which it also asks for that seat. */
  public static final Method<AskHolder, Surveyed> ASK_HOLDER =
      Method.of(10, "raft.ask-holder", AskHolder.class, Surveyed.class);

  /** Lists some of a peer's archived segments. */
  public static final Method<AskArchived, Archived> ARCHIVED =
      Method.of(12, "raft.archived", AskArchived.class, Archived.class);

  /** A follower is sent no more entries once this many bytes await its answer. */
  public static final int BATCH_BYTES = 2 << 20;

  private RaftApi() {}

  public record Padding(byte[] bytes) {}

  public record Envelope(int group, Message message) {}

  /** A follower's answer to an append. It has none if it is out of Raft, or answers a later one. */
  public record Response(@Nullable Message message) {
    public static final Response NONE = new Response(null);
  }

  public sealed interface Message {}

  /**
   * {@code flow} pairs an answer with its request, and is 0 if the leader waits for none. {@code
   * unheardMillis} is how long the leader has had no answer from this follower.
   */
  public record Append(
      int term,
      Position previous,
      long committed,
      long flow,
      List<Entry> entries,
      long unheardMillis)
      implements Message {
    public Append withEntries(List<Entry> others) {
      return new Append(term, previous, committed, flow, others, unheardMillis);
    }

    public Append withUnheardMillis(long millis) {
      return new Append(term, previous, committed, flow, entries, millis);
    }
  }

  /**
   * {@code fitMillis} is how long the follower has been fit to lead. For {@code isCutOff}, see
   * {@link RouteWatch}, and for the two on starving, {@code StolenTime}. {@code takesCalls} is
   * always true, for release 0.9.3. {@code crowdingPercent} is its node's if it were to lead.
   * {@code syncDelayMillis} is the peak of its {@code SyncDelay}, or 0 from a release before
   * 0.12.0.
   */
  public record Accepted(
      int term,
      long lastIndex,
      long flow,
      long fitMillis,
      boolean isCutOff,
      boolean takesCalls,
      int stolenPercent,
      boolean wasStarvedLately,
      int crowdingPercent,
      int syncDelayMillis)
      implements Message {
    /** The same answer for no entry after that one. */
    public Accepted upTo(long index) {
      return index >= lastIndex
          ? this
          : new Accepted(
              term,
              index,
              flow,
              fitMillis,
              isCutOff,
              takesCalls,
              stolenPercent,
              wasStarvedLately,
              crowdingPercent,
              syncDelayMillis);
    }
  }

  /** The follower's committed index tells the leader where their logs surely agree. */
  public record Rejected(int term, long committed, long flow) implements Message {}

  /** The leader no longer has in memory what the follower lacks. */
  public record FellBehind(int term) implements Message {}

  public record AskPreVote(int term, Position last) implements Message {}

  public record PreVote(int term, boolean granted) implements Message {}

  public record AskVote(int term, Position last, boolean sticky) implements Message {}

  public record Vote(int term, boolean granted) implements Message {}

  public record TakeOver(int term, Position last) implements Message {}

  /** What a replica's word is worth. */
  public enum Standing {
    /** Its disk may be old or empty. */
    RESTARTED,
    /** It remembers all its promises, but is outside Raft for now. */
    AWAY,
    FOLLOWING,
    LEADING
  }

  /**
   * The holder gives its seat to a learner that wants it, and has the same term and log.
   *
   * @param isUpgraded always true, for release 0.9.3
   * @param readsAllEntries as in a {@link Survey}
   */
  public record AskHolder(
      int group,
      Status learner,
      Fingerprint ofLast,
      boolean wantsSeat,
      boolean isUpgraded,
      boolean readsAllEntries) {}

  /**
   * Asks for a receipt, and may make or end a {@code Pledge}.
   *
   * @param start with 0, the receipt is for the next start that claims it
   * @param stamp the caller's {@link RestartProof#stamp}
   * @param pledge an earlier answer, from whose time the pledge lasts
   */
  public record AskReceipt(
      int group, long start, long stamp, @Nullable Receipt pledge, boolean endsPledge) {}

  /**
   * A receipt, or none if its number is 0.
   *
   * @param givenAt the time by its giver's clock, or 0 from a release that takes no pledge
   * @param isPledged whether its giver holds the caller's pledge
   */
  public record Receipt(long number, long givenAt, boolean isPledged) {
    public static final Receipt NONE = new Receipt(0, 0, false);
  }

  /**
   * What a replica asks its peers before it enters Raft.
   *
   * @param start the caller's {@link RestartProof#start}
   * @param readsAllEntries always true, for release 0.9.3
   * @param stamp the caller's {@link RestartProof#stamp}
   * @param sentAt the time by the clock of that stamp
   */
  public record Survey(
      int group,
      long committed,
      long start,
      boolean readsAllEntries,
      boolean remembersPromises,
      long stamp,
      long sentAt) {
    /** From a caller that has no restart proof. */
    public Survey(int group, long committed, boolean remembersPromises) {
      this(group, committed, 0, true, remembersPromises, 0, 0);
    }
  }

  /**
   * A peer's answer.
   *
   * @param fingerprint of the last entry that both replicas know to be committed
   * @param ofCommitted of the last that the peer knows to be
   * @param receipt the one that the caller's start holds, if no other start has asked since; or 0
   * @param seat only for a learner that has just been given its seat
   * @param isPledged as in a {@link Receipt}
   */
  public record Surveyed(
      Status status,
      Fingerprint fingerprint,
      @Nullable Fingerprint ofCommitted,
      long receipt,
      @Nullable GivenSeat seat,
      boolean isPledged) {
    public Surveyed with(@Nullable GivenSeat given) {
      return new Surveyed(status, fingerprint, ofCommitted, receipt, given, isPledged);
    }
  }

  /** The holder's vote in its term, and the receipts that its peers gave when it left Raft. */
  public record GivenSeat(int vote, long[] receipts) {}

  /**
   * One replica's state.
   *
   * @param firstIndex the entries before it have been deleted
   * @param isBlank it has no ballot, so its disk has not been in Raft yet
   * @param mayFound the node is marked as part of a new cluster
   * @param lineage see {@link ReplicatedLog#lineage}
   * @param isInDoubt see {@link ReplicatedLog.Listener#isInDoubt}
   * @param hasStopped see {@link ReplicatedLog.Listener#hasStopped}
   * @param givenUp see {@link FoundEntries#givenUp}
   * @param wasInStoppedGroup see {@code StoppedGroupMark}
   * @param isShort whether {@link ReplicatedLog.Listener#isShort} holds for its whole log
   * @param isNewHere see {@code Ballot.isNewHere}
   * @param mayHaveProofElsewhere see {@link RestartProof#mayBeElsewhere}
   */
  public record Status(
      Standing standing,
      int term,
      long firstIndex,
      Position last,
      long committed,
      boolean isBlank,
      boolean mayFound,
      long lineage,
      boolean isInDoubt,
      boolean hasStopped,
      @Nullable Position givenUp,
      boolean wasInStoppedGroup,
      boolean isShort,
      boolean isNewHere,
      boolean mayHaveProofElsewhere) {
    public static final Status OF_EMPTY_DISK =
        new Status(
            Standing.RESTARTED,
            0,
            1,
            Position.START,
            0,
            true,
            false,
            0,
            false,
            false,
            null,
            false,
            false,
            true,
            false);

    public boolean isOfOtherLineageThan(long other) {
      return lineage != other && lineage != 0 && other != 0;
    }
  }

  /** Asks for the entries after one that both logs hold. */
  public record Copy(int group, Position after) {}

  /**
   * Asks for committed entries that are damaged in a log that ends in {@code lastTerm}. With {@code
   * takesAny}, the peer need not know that they are the same, since the caller proves that.
   */
  public record Mend(int group, long from, long through, int lastTerm, boolean takesAny) {}

  public record AskArchived(int group, long fromIndex) {}

  /** The next segments in order, or none after the last. */
  public record Archived(List<ArchiveCatalog.Row> rows) {}

  public record AskSnapshot(int group) {}

  /** The listener's state after the second of two committed entries. */
  public record Snapshot(Status source, List<Entry> entries, byte[] state) {}

  public record Entries(Status source, List<Entry> entries) {}
}
