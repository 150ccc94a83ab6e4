package feedshift.consensus.raft;

import feedshift.consensus.group.Group;
import feedshift.consensus.group.StolenTime;
import feedshift.consensus.replica.SyncDelay;

/**
 * Compares what a leader's machine adds to each commit with what a follower's would. The unit is a
 * percent of the cores that the host withholds. A millisecond of {@link SyncDelay} costs about as
 * much, but counts only against a far quicker disk, so disks that are slow alike move no lead.
 */
final class Burden {
  /**
   * A starved leader slows every commit, where a starved follower slows none. But a hand-over holds
   * appends up too, so its new machine must be this many times better off.
   */
  private static final int RELIEF_FACTOR = 3;

  private static final int LEAST_RELIEF = 10;

  /** A disk is avoided sooner than it is left, so that the lead does not go back and forth. */
  private static final int AVOIDED_DISK_FACTOR = 2;

  private static final int AVOIDED_DISK_MILLIS = 10;

  private final Group group;
  private final SyncDelay syncDelay;

  Burden(Group group, SyncDelay syncDelay) {
    this.group = group;
    this.syncDelay = syncDelay;
  }

  boolean isHeavy() {
    return Math.max(group.stolen().percent(), syncDelay.millis()) >= StolenTime.STARVED_PERCENT;
  }

  boolean isFarLighterAt(Link link) {
    int here = Math.max(group.stolen().percent(), ownDiskAgainst(link));
    return here >= StolenTime.STARVED_PERCENT
        && ofMachine(link) * RELIEF_FACTOR <= here
        && at(link) + LEAST_RELIEF <= here;
  }

  /** Without the crowding, leaders would gather on the calmest hosts, and slow each other there. */
  int at(Link link) {
    int crowding = link.peerCrowdingPercent() - group.crowdingPercent(0);
    return ofMachine(link) + Math.max(0, crowding);
  }

  /** A busy host counts only against a calmer one, since the members may share it. */
  boolean wasHeavyLatelyAt(Link link) {
    boolean isNoCalmerHere =
        group.stolen().wasStarvedLately() && group.stolen().percent() >= link.peerStolenPercent();
    return (link.wasPeerStarvedLately() && !isNoCalmerHere) || hasSlowDisk(link);
  }

  boolean hasSlowDisk(Link link) {
    return link.peerSyncDelayMillis()
        >= Math.max(AVOIDED_DISK_MILLIS, AVOIDED_DISK_FACTOR * syncDelay.peakMillis());
  }

  String describeAgainst(Link link) {
    int stolen = group.stolen().percent();
    int disk = ownDiskAgainst(link);
    return disk > stolen
        ? "syncs here delay a write by " + disk + " ms on average"
        : "the host withholds " + stolen + "% of the cores here";
  }

  private int ofMachine(Link link) {
    return Math.max(link.peerStolenPercent(), hasSlowDisk(link) ? link.peerSyncDelayMillis() : 0);
  }

  /** The follower's figure is its peak, so stalls that reach both disks in turn move no lead. */
  private int ownDiskAgainst(Link link) {
    int own = syncDelay.millis();
    int peer = link.peerSyncDelayMillis();
    return peer > 0 && peer * RELIEF_FACTOR <= own ? own : 0;
  }
}
