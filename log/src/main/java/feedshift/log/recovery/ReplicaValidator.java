package feedshift.log.recovery;

import feedshift.consensus.replica.ReplicatedLog;
import feedshift.core.api.DcApi;
import feedshift.core.api.DcState;
import feedshift.core.api.LogApi;
import feedshift.core.watch.DcWatch;
import feedshift.log.identity.IndexCheck;
import feedshift.log.mirror.MirrorCheck;
import feedshift.log.partition.LogPoint;
import feedshift.log.partition.LogReader;
import feedshift.log.partition.Partition;
import feedshift.log.partition.RecentEntries;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a replica may answer from its data, and tells control of a loss. A replica is
 * <em>proven</em> once its peers have accepted its log, its index fits that log, and the log is of
 * the lineage that control names. The questions are safe on any thread.
 */
public final class ReplicaValidator {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaValidator.class);
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  private final Partition partition;
  private final Loop loop;
  private final Supplier<ReplicatedLog> log;
  private final RecentEntries recent;
  private final ExternalHighWatermarks witnesses;
  private final IndexCheck indexCheck;
  private final DcWatch watch;
  private final MirrorCheck mirrorCheck;
  private final StopMark stopMark;

  private volatile boolean hasBeenCurrent;

  /** It stays set, since the other data center checks its own disks when it starts. */
  private volatile boolean hasBeenLinked;

  private long peerLineage;
  private boolean isProving;
  private boolean isCarrying = true;
  private boolean isCleared;
  private boolean isShort;
  private boolean hasComplained;

  public ReplicaValidator(
      Partition partition,
      Loop loop,
      Supplier<ReplicatedLog> log,
      RecentEntries recent,
      ExternalHighWatermarks witnesses,
      IndexCheck indexCheck,
      StopMark stopMark) {
    this.stopMark = stopMark;
    this.partition = partition;
    this.loop = loop;
    this.log = log;
    this.recent = recent;
    this.witnesses = witnesses;
    this.indexCheck = indexCheck;
    mirrorCheck = new MirrorCheck(partition, loop, recent, new LogReader(log, recent));
    watch = DcWatch.start(partition.host(), loop, partition.layout());
  }

  /** The data center's lineage, or 0 until control has said. */
  public long lineage() {
    DcState state = watch.state();
    return state == null ? 0 : state.lineage();
  }

  /** How many refills control has told of. */
  public int refills() {
    return refillList().size();
  }

  public List<DcState.Refill> refillList() {
    DcState state = watch.state();
    return state == null ? List.of() : state.refills();
  }

  /** The other data center's lineage, or 0 until control has said. */
  public long peerLineage() {
    DcState state = watch.state();
    return state == null ? 0 : state.peerLineage();
  }

  /** Whether this replica may lack events of old logs, as any follower may. Call on the loop. */
  public boolean isCarrying() {
    return isCarrying || !isServing();
  }

  /**
   * Whether control may make cuts of this log. One of an abandoned history would name events that
   * the right disks lack, and so keep them from coming back. Call on the loop.
   */
  public boolean mayReport() {
    return isCleared && isServing() && !witnesses.hasDiverged();
  }

  public boolean isServing() {
    DcState state = provenState();
    return state != null && state.isServing();
  }

  /** Whether control has said that the data center does not serve. */
  public boolean isHeldByControl() {
    DcState state = watch.state();
    return state != null && !state.isServing();
  }

  /** Whether control has said that the data center's data is short or foreign. */
  public boolean hasStopped() {
    DcState state = watch.state();
    return state != null && state.phase() == DcState.Phase.STOPPED;
  }

  /** Whether it has stopped, and this log lacks what others have seen. Call on the loop. */
  public boolean isShort() {
    return isShort;
  }

  /** Whether the other data center has agreed to refill this one, and the refill goes on. */
  public boolean isRefilling() {
    DcState state = provenState();
    return state != null && state.phase() == DcState.Phase.REFILLING && hasBeenLinked;
  }

  /** Whether events may pass between the data centers. */
  public boolean isLinked() {
    return hasBeenLinked && isServing();
  }

  public void requireServing() {
    if (!isServing()) {
      DcState state = provenState();
      throw new Refused(
          Refused.Reason.NOT_READY,
          state != null ? state.why() : "the replica's data is not proven to be this cluster's");
    }
  }

  public void requireLinked() {
    requireServing();
    if (!hasBeenLinked) {
      throw new Refused(
          Refused.Reason.NOT_READY, "the data centers have yet to recognize each other");
    }
  }

  /** Call on the loop. {@code isFilled} is as in {@link DcApi.LogState}. */
  public void tick(boolean leads, boolean isFilled, boolean isWhole) {
    isCarrying = !(leads && isWhole);
    indexCheck.runIfDue();
    hasBeenCurrent = hasBeenCurrent || log.get().isCurrent();
    DcState state = provenState();
    if (state == null) {
      complainIfForeign();
      return;
    }
    if (state.peerLineage() != peerLineage) {
      if (peerLineage != 0) {
        witnesses.forget();
      }
      peerLineage = state.peerLineage();
    }
    if (stopMark.showsFork(state)) {
      witnesses.diverge(ExternalHighWatermarks.ABANDONED);
    } else {
      hasBeenLinked = hasBeenLinked || state.isLinked();
    }
    LogPoint end = recent.committed();
    boolean isStopped = state.phase() == DcState.Phase.STOPPED;
    isCleared =
        isCleared || (state.isServing() && (!state.isLinked() || mirrorCheck.isUnopposed()));
    if (isCleared && !isStopped) {
      mirrorCheck.forget();
    }
    isShort = isStopped && (mirrorCheck.isShort() || lacksNeededEvents(state, end));
    stopMark.follow(state, mayReport(), partition.homePosition(end.place()));
    DcApi.Loss loss = witnesses.lossAt(end);
    if (loss != null || (leads && !state.isServing())) {
      loop.send(
          watch.controlLeader(),
          DcApi.LOG_STATE,
          new DcApi.LogState(
              partition.number(),
              peerLineage,
              end.place(),
              isFilled,
              loss,
              isStopped && leads && mirrorCheck.isPassed()));
    } else if (leads && !isProving && witnesses.objectionTo(end) != null) {
      proveLoss(witnesses.furthest(), peerLineage);
    }
  }

  private boolean lacksNeededEvents(DcState state, LogPoint end) {
    return partition.number() < state.neededEvents().size()
        && partition.homePosition(end.place()) < state.neededEvents().get(partition.number());
  }

  private @Nullable DcState provenState() {
    DcState state = watch.state();
    return state != null
            && hasBeenCurrent
            && indexCheck.hasPassed()
            && state.lineage() == log.get().lineage()
        ? state
        : null;
  }

  private void complainIfForeign() {
    if (!hasComplained && hasBeenCurrent && lineage() != 0 && lineage() != log.get().lineage()) {
      hasComplained = true;
      LOG.warn(
          "Partition {} answers nothing, because its log and control's are of different histories. Bring back the right folders, or run: feedshift refill --dc {}",
          partition.number(),
          partition.home());
    }
  }

  /** A deposed leader is short too. But any two replicas together have all that was committed. */
  private void proveLoss(long seen, long witness) {
    int[] replicas = partition.layout().logReplicas(partition.home(), partition.number());
    int peer = replicas[loop.random().nextInt(replicas.length)];
    if (peer == partition.host().node()) {
      return;
    }
    isProving = true;
    askSaved(
        peer,
        seen,
        () ->
            askSaved(
                partition.host().node(),
                seen,
                () -> {
                  isProving = false;
                  if (witness == peerLineage) {
                    witnesses.provenMissing(seen);
                  }
                }));
  }

  private void askSaved(int node, long seen, Runnable ifShort) {
    loop.call(
        node,
        LogApi.SAVED,
        new LogApi.SavedQuery(partition.number(), false, true),
        TIMEOUT,
        saved -> {
          if (saved.homePosition() < seen) {
            ifShort.run();
          } else {
            isProving = false;
          }
        },
        _ -> isProving = false);
  }
}
