package feedshift.consensus.raft;

import feedshift.consensus.group.Group;
import io.microraft.RaftConfig;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * MicroRaft's clock and scheduler. Its timeouts are whole seconds, so its time runs ten times as
 * fast as ours: a heartbeat every 100 ms, and an election after 500 ms without one.
 */
final class RaftTime implements RaftNodeExecutor, InstantSource {
  private static final int SPEED = 10;

  /** A leader waits twice as long before it gives up on its followers. */
  private static final int LEADER_SPEED = 5;

  /** A longer gap means that this loop stalled, which says nothing about the other members. */
  static final long LONGEST_GAP_MILLIS = 150;

  private final Group group;
  private final Consumer<Runnable> runner;
  private final BooleanSupplier isLeader;
  private int leaderSpeed = LEADER_SPEED;
  private long readAt;
  private long raftMillis = Duration.ofDays(1).toMillis();

  RaftTime(Group group, Consumer<Runnable> runner, BooleanSupplier isLeader) {
    this.group = group;
    this.runner = runner;
    this.isLeader = isLeader;
    readAt = group.millis();
  }

  RaftConfig.RaftConfigBuilder timeouts() {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(5)
        .setLeaderElectionTimeoutMillis(SPEED * Elections.firstTimeoutMillis(group))
        .setRaftNodeReportPublishPeriodSecs(SPEED * 600);
  }

  /** A leader whose election was slow has slow followers, and waits up to 5 s for them. */
  void electedAfter(int doublings) {
    leaderSpeed = Math.max(1, LEADER_SPEED >> doublings);
  }

  /** Moves the clock, before each call into MicroRaft. */
  void tick() {
    long now = group.millis();
    raftMillis +=
        Math.min(now - readAt, LONGEST_GAP_MILLIS)
            * (isLeader.getAsBoolean() ? leaderSpeed : SPEED);
    readAt = now;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(raftMillis);
  }

  /** Only calls into MicroRaft come this way, and those are already on the loop. */
  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void submit(Runnable task) {
    if (task instanceof FlushTask) {
      return; // LeaderSyncs makes a leader's entries durable
    }
    group.loop().execute(() -> runner.accept(task));
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    if (task instanceof LeaderElectionTimeoutTask) {
      return; // Elections ends a round
    }
    group.loop().schedule(Duration.ofNanos(unit.toNanos(delay) / SPEED), () -> runner.accept(task));
  }
}
