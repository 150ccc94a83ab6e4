package feedshift.consensus.rejoin;

import feedshift.consensus.group.Ballot;
import feedshift.consensus.group.Group;
import feedshift.consensus.replica.Fingerprint;
import feedshift.consensus.segment.Position;
import feedshift.consensus.segment.SegmentLog;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.SmallFile;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The proof that a replica's disk holds all its promises. A replica that has left Raft for good
 * notes what its disk holds, and leaves its peers' receipts in its machine's memory. The next start
 * on this machine takes them away, so no copy of the disk can use them again, even with a giver
 * that has been replaced. A start on another machine needs both peers, whose answers spend them.
 */
public final class CleanStop {
  /** What the disk held. A folder that is pieced together from several copies holds otherwise. */
  record Saved(long receipt, int term, int vote, long lineage, Position last, long fingerprint) {}

  private final Group group;
  private final SmallFile<Saved> file;
  private final SegmentLog log;
  private final Ballot ballot;
  private long[] receipts = {};
  private long start;

  public CleanStop(Group group, Disk folder, SegmentLog log, Ballot ballot) {
    this.group = group;
    file = new SmallFile<>(folder, "clean-stop", 1, Codec.of(Saved.class));
    this.log = log;
    this.ballot = ballot;
  }

  /** Takes the receipts that the last process left. Call before the disk is changed. */
  public void take() {
    long[] left = group.host().machineMemory().take(nameInMemory());
    try {
      if (left.length > 1 && diskWith(left[1]).equals(file.read())) {
        start = left[0];
        receipts = Arrays.copyOfRange(left, 1, left.length);
      }
    } catch (DamagedData | UncheckedIOException _) {
      // The replica then waits for both peers, as after a crash.
    }
  }

  /** Holds receipts that were given after the last promise of this seat. */
  public void hold(long[] given) {
    receipts = given.clone();
    start = hasReceipt() ? group.loop().random().nextLong() | 1 : 0;
  }

  /** Tells this start from any other on a copy of its disk. It is 0 if there is no receipt. */
  long start() {
    return start;
  }

  public boolean hasReceipt() {
    return receipts.length > 0;
  }

  boolean isProvenBy(long peersReceipt) {
    return Arrays.stream(receipts).anyMatch(receipt -> receipt == peersReceipt);
  }

  /** The replica has lost entries, or is about to make promises that the receipts do not cover. */
  public void forget() {
    hold(new long[0]);
  }

  /** Leaves its receipts to the next process. Call once this one will make no more promises. */
  public void saveDurably() {
    log.settle();
    file.replaceDurably(diskWith(receipts[0]));
    long[] numbers = LongStream.concat(LongStream.of(start), Arrays.stream(receipts)).toArray();
    group.host().machineMemory().leave(nameInMemory(), numbers);
  }

  private String nameInMemory() {
    return "clean-stop-" + group.id();
  }

  private Saved diskWith(long anyReceipt) {
    Position last = log.last();
    long fingerprint = Fingerprint.of(log, last.index()).value();
    return new Saved(anyReceipt, ballot.term(), ballot.vote(), ballot.lineage(), last, fingerprint);
  }
}
