package feedshift.consensus.rejoin;

import feedshift.consensus.group.Ballot;
import feedshift.consensus.group.Group;
import feedshift.consensus.replica.Fingerprint;
import feedshift.consensus.segment.Position;
import feedshift.consensus.segment.SegmentLog;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.MachineMemory;
import feedshift.runtime.SmallFile;

/**
 * The proof that a replica's disk holds all its promises. A replica that has left Raft for good
 * stores a receipt from exactly one peer. No later start can enter Raft without that peer's answer,
 * which spends the receipt. So while the peer still has it, the replica has promised nothing since.
 *
 * <p>That alone fails if the peer is replaced while its process runs on, since the new machine then
 * answers in its place. So the receipt must also be in this machine's memory, from which the next
 * start removes it. See journal/replica-states.md.
 */
public final class CleanStop {
  /** What the disk held. A folder that is pieced together from several copies holds otherwise. */
  record Saved(long receipt, int term, int vote, long lineage, Position last, long fingerprint) {}

  private final SmallFile<Saved> file;
  private final SegmentLog log;
  private final Ballot ballot;
  private final MachineMemory memory;
  private final String nameInMemory;
  private long receipt;
  private long start;

  public CleanStop(Group group, Disk folder, SegmentLog log, Ballot ballot) {
    file = new SmallFile<>(folder, "clean-stop", 1, Codec.of(Saved.class));
    this.log = log;
    this.ballot = ballot;
    memory = group.host().machineMemory();
    nameInMemory = "clean-stop-" + group.id();

    long remembered = memory.take(nameInMemory);
    try {
      Saved found = file.read();
      if (found != null && found.equals(diskWith(remembered))) {
        receipt = found.receipt();
        start = group.loop().random().nextLong() | 1;
      }
    } catch (DamagedData _) {
      // The replica then waits for both peers, as after a crash.
    }
  }

  /** Tells this start from any other on a copy of its disk. It is 0 if there is no receipt. */
  long start() {
    return start;
  }

  boolean hasReceipt() {
    return receipt != 0;
  }

  boolean isProvenBy(long peersReceipt) {
    return hasReceipt() && receipt == peersReceipt;
  }

  /** The replica has lost entries since its start, so its disk no longer holds all its promises. */
  public void forget() {
    receipt = 0;
  }

  /** Call once this process will make no more promises. */
  public void saveDurably(long newReceipt) {
    log.settle();
    file.replaceDurably(diskWith(newReceipt));
    memory.leave(nameInMemory, newReceipt);
  }

  private Saved diskWith(long anyReceipt) {
    Position last = log.last();
    long fingerprint = Fingerprint.of(log, last.index()).value();
    return new Saved(anyReceipt, ballot.term(), ballot.vote(), ballot.lineage(), last, fingerprint);
  }
}
