package feedshift.consensus.raft;

import feedshift.consensus.group.Group;
import feedshift.consensus.replica.ReplicaState;
import feedshift.consensus.segment.Entry;
import feedshift.consensus.segment.Position;
import feedshift.consensus.segment.SegmentLog;
import io.microraft.impl.state.RaftState;
import io.microraft.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * MicroRaft's state machine, which bounds the committed entries that MicroRaft keeps in memory.
 * MicroRaft's own snapshots count entries, not bytes. Moving the marker at every commit means that
 * it never takes one.
 */
final class RecentEntries implements StateMachine {
  /** Sizes the ring in MicroRaft, which warns of a skipped snapshot once in so many entries. */
  static final int RING_ENTRIES = 100_000;

  private static final int MOST_ENTRIES = 4096;

  private final Group group;
  private final SegmentLog log;
  private final RaftModels models;
  private final Supplier<RaftState> raft;
  private final Consumer<Entry> onCommit;
  private final ArrayDeque<Entry> kept = new ArrayDeque<>();
  private long keptBytes;

  RecentEntries(
      ReplicaState state, RaftModels models, Supplier<RaftState> raft, Consumer<Entry> onCommit) {
    this.group = state.group();
    this.log = state.log();
    this.models = models;
    this.raft = raft;
    this.onCommit = onCommit;
  }

  @Override
  public Object runOperation(long index, Object operation) {
    Entry entry = (Entry) operation;
    onCommit.accept(entry);
    kept.add(entry);
    keptBytes += entry.size();
    long mostBytes = Math.min(group.shareOf(group.host().heapBytes() / 32), 32 << 20);
    while (kept.size() > MOST_ENTRIES || keptBytes > mostBytes) {
      keptBytes -= kept.remove().size();
    }
    raft.get()
        .log()
        .setSnapshot(models.marker(new Position(entry.term(), index)), index - kept.size());
    return index;
  }

  @Override
  public Object getNewTermOperation() {
    Position last = log.last();
    int termBefore = group.namesTermBefore().getAsBoolean() ? last.term() : 0;
    return Entry.opening(last.index() + 1, raft.get().term(), log.committed(), termBefore);
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    throw new IllegalStateException("the marker did not move to " + index);
  }

  /** Called with the marker that Raft restarts from, which has no content. */
  @Override
  public void installSnapshot(long index, List<Object> chunks) {}
}
