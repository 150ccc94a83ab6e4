package feedshift.consensus.replica;

import feedshift.consensus.group.Ballot;
import feedshift.consensus.group.Group;
import feedshift.consensus.segment.Entry;
import feedshift.consensus.segment.SegmentLog;
import feedshift.consensus.wire.Fingerprint;
import feedshift.runtime.Bytes;
import feedshift.runtime.MachineMemory;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The proof that a restarted replica has forgotten no promise, kept in its machine's memory. Its
 * <b>mark</b> is the ballot and the last entry, and shows that the disk is not older than the last
 * process here. A peer's <b>receipt</b> shows that no process elsewhere has held the seat since.
 * Receipts lapse, so that a replacement can outlast those of the machine that it replaces. Memory
 * can be put back too, so a restart counts a receipt only with the replica's {@code Pledge} to its
 * giver. See journal/crash-beside-a-dead-machine.md and journal/pledges.md.
 */
public final class RestartProof {
  private static final Logger LOG = LoggerFactory.getLogger(RestartProof.class);

  /** Receipts lapse once no process of the replica has run on this machine for so long. */
  public static final long RECEIPT_MILLIS = 60_000;

  /**
   * A hypervisor can stop this machine's clock, so a receipt's giver allows it to lose only this.
   */
  public static final long MOST_LOST_MILLIS = 2000;

  public static final long SURELY_LAPSED_MILLIS = RECEIPT_MILLIS + MOST_LOST_MILLIS + 1000;

  private static final int START = 0;
  private static final int FIRST_RECEIPT = 1;
  private static final int LINEAGE = 3;
  private static final int TERM = 4;
  private static final int VOTE = 5;
  private static final int LAST_INDEX = 6;
  private static final int FINGERPRINT = 7;
  private static final int STAMP = 8;
  private static final int RAN_AT = 9;
  private static final int PLEDGED_TO = 10;
  private static final int PLEDGED_UNTIL = 11;

  /** A crash in the middle of a change then leaves no proof. */
  private static final int CHECK = 12;

  private final Group group;
  private final SegmentLog log;
  private final Ballot ballot;
  private final long[] numbers = new long[CHECK + 1];
  private final String name;
  private final long openedAt;
  private MachineMemory.@Nullable Cells cells;
  private boolean hasWarned;

  /** Whether this process has held the seat, and so knows that the proof was not put back. */
  private boolean isOwn;

  /** Takes over what the last process left. */
  public RestartProof(Group group, SegmentLog log, Ballot ballot) {
    this.group = group;
    this.log = log;
    this.ballot = ballot;
    // Earlier releases left their receipts under this name, and those must be spent too.
    name = "clean-stop-" + group.id();
    long[] left = group.host().machineMemory().take(name);
    if (left.length == numbers.length
        && left[CHECK] == checkOf(left)
        && left[START] == ballot.start()) {
      System.arraycopy(left, 0, numbers, 0, left.length);
    }
    openedAt = group.millis();
    renew();
  }

  /** Keeps the proof only if the disk holds all that it marks. Call before the disk is changed. */
  public void checkDisk() {
    if (!isOnDisk(numbers)) {
      forget();
    }
  }

  private boolean isOnDisk(long[] mark) {
    long index = mark[LAST_INDEX];
    boolean hasVote = mark[VOTE] == Ballot.NO_VOTE || mark[VOTE] == ballot.vote();
    return mark[LINEAGE] == ballot.lineage()
        && (ballot.term() > mark[TERM] || (ballot.term() == mark[TERM] && hasVote))
        && index <= log.last().index()
        && (index == 0 || mark[FINGERPRINT] != 0)
        && mark[FINGERPRINT] == Fingerprint.of(log, index).value();
  }

  /** The memory may have been full at the last try, or someone may have cleared it since. */
  private void keepInMemory() {
    if (cells != null && cells.areKept()) {
      return;
    }
    cells = null;
    try {
      cells = group.host().machineMemory().keep(name, numbers.length);
      hasWarned = false;
    } catch (UncheckedIOException e) {
      if (!hasWarned) {
        LOG.warn(
            "{} cannot keep its restart proof for now, and without that a start needs both other members: {}",
            group,
            e.getMessage());
      }
      hasWarned = true;
    }
  }

  /** The number that peers give their receipts to, or 0 while there is no proof. */
  public long start() {
    return numbers[START];
  }

  /** When the replica last asked for receipts, by its machine's clock. */
  public long stamp() {
    return numbers[STAMP];
  }

  /** Call before asking for receipts. No two requests have the same stamp. */
  public void restamp() {
    numbers[STAMP] = Math.max(group.millis(), numbers[STAMP] + 1);
    save();
  }

  /** Call every second, in Raft or not. Receipts that have lapsed stay so. */
  public void renew() {
    if (hasLapsed()) {
      Arrays.fill(numbers, FIRST_RECEIPT, FIRST_RECEIPT + 2, 0);
    }
    numbers[RAN_AT] = group.millis();
    keepInMemory();
    save();
  }

  private boolean hasLapsed() {
    long age = group.millis() - numbers[RAN_AT];
    return age < 0 || age >= RECEIPT_MILLIS;
  }

  /**
   * Whether a replaced machine may still honour a proof of this seat. A copy of this one would do
   * while it is pledged. Without a proof, the seat's last process may have left one on another
   * computer with this address, and a reboot looks the same.
   */
  public boolean mayBeElsewhere() {
    return isPledged()
        || (start() == 0
            && !ballot.isNewHere()
            && group.millis() - openedAt < SURELY_LAPSED_MILLIS);
  }

  public boolean isPledged() {
    return numbers[PLEDGED_TO] != 0 && group.millis() < numbers[PLEDGED_UNTIL];
  }

  public boolean isPledgedTo(int peer) {
    return isPledged() && numbers[PLEDGED_TO] == peer + 1L;
  }

  /** Call before the peer hears of it. It binds the next process too. */
  public void pledgeTo(int peer, long untilMillis) {
    numbers[PLEDGED_UNTIL] =
        isPledged() ? Math.max(numbers[PLEDGED_UNTIL], untilMillis) : untilMillis;
    numbers[PLEDGED_TO] = peer + 1L;
    save();
  }

  public void endPledge() {
    numbers[PLEDGED_TO] = 0;
    save();
  }

  public boolean hasReceipt() {
    return numbers[FIRST_RECEIPT] != 0 || numbers[FIRST_RECEIPT + 1] != 0;
  }

  public boolean isHonouredBy(long peersReceipt, boolean holdsPledge) {
    return peersReceipt != 0
        && (holdsPledge || isOwn)
        && !hasLapsed()
        && (peersReceipt == numbers[FIRST_RECEIPT] || peersReceipt == numbers[FIRST_RECEIPT + 1]);
  }

  /** Stores the ballot with this proof's start, so that no earlier start's proof fits the disk. */
  public void enterDurably(int term, int vote) {
    ballot.enterDurably(term, vote, start() != 0 ? start() : group.loop().random().nextLong() | 1);
  }

  /**
   * Marks the disk as it is after {@link #enterDurably}, once it holds every promise of the seat.
   */
  public void begin() {
    isOwn = true;
    numbers[START] = ballot.start();
    renew();
    mark(Fingerprint.of(log, log.last().index()));
  }

  /** Call after each change to the disk, and before anyone hears of it. */
  public void markWritten(@Nullable Entry appended) {
    if (appended != null) {
      mark(Fingerprint.of(log, appended));
    } else if (numbers[TERM] != ballot.term() || numbers[VOTE] != ballot.vote()) {
      mark(new Fingerprint(numbers[LAST_INDEX], numbers[FINGERPRINT]));
    }
  }

  /**
   * Call when a failure takes the replica out of Raft. The log will drop what it has not synced,
   * and a leader has marked such entries, although it has not counted them as its own.
   */
  public void markSynced() {
    if (log.synced() < numbers[LAST_INDEX]) {
      mark(Fingerprint.of(log, log.synced()));
    }
  }

  private void mark(Fingerprint last) {
    numbers[LINEAGE] = ballot.lineage();
    numbers[TERM] = ballot.term();
    numbers[VOTE] = ballot.vote();
    numbers[LAST_INDEX] = last.index();
    numbers[FINGERPRINT] = last.value();
    save();
  }

  /** Holds a peer's receipt in place of its last one. With 0, it holds none. */
  public void holdReceipt(int peer, long receipt) {
    numbers[FIRST_RECEIPT + (peer == group.peers()[0] ? 0 : 1)] = receipt;
    save();
  }

  /** The replica has lost entries, or gives its seat away. */
  public void forget() {
    Arrays.fill(numbers, 0);
    save();
  }

  private void save() {
    numbers[CHECK] = checkOf(numbers);
    if (cells != null) {
      cells.set(numbers);
    }
  }

  private static long checkOf(long[] numbers) {
    long check = 0;
    for (int at = 0; at < CHECK; at++) {
      check = Bytes.mix(check, numbers[at]);
    }
    return check;
  }
}
