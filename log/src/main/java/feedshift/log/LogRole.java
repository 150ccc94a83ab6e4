package feedshift.log;

import feedshift.consensus.RaftGroups;
import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.core.LogApi;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** Runs a node's replicas of the log's partitions, and serves {@link LogApi}. */
public final class LogRole {
  private final Map<Integer, Replica> replicas = new TreeMap<>();

  private LogRole() {}

  /**
   * Opens the replicas that the layout gives this node. Throws {@link NewerFormat} on a later
   * release's files.
   */
  public static LogRole start(Host host, Layout layout, RaftGroups groups) {
    LogRole role = new LogRole();
    Dc home = layout.node(host.node()).dc();
    LogMetrics metrics = new LogMetrics(host.metrics());
    Loop upkeep = host.newLoop("log-upkeep");
    RangeService.Caches caches =
        new RangeService.Caches(
            new ChangeCache(Math.min(host.heapBytes() / 32, 16 << 20)),
            new ChangeCache(host.heapBytes() / 8));
    for (int partition = 0; partition < layout.partitions(); partition++) {
      int[] members = layout.logReplicas(home, partition);
      if (Arrays.stream(members).anyMatch(member -> member == host.node())) {
        Replica replica =
            new Replica(new Partition(host, layout, partition, home, metrics, upkeep), caches);
        replica.join(groups, members);
        role.replicas.put(partition, replica);
      }
    }
    metrics.watch(role.replicas);
    role.serve(host);
    return role;
  }

  /** Whether every replica here is current and knows its leader. Safe on any thread. */
  public boolean isReady() {
    return replicas.values().stream().allMatch(Replica::isReady);
  }

  private void serve(Host host) {
    host.serve(LogApi.APPEND, (from, append) -> replica(append.partition()).append(append, false));
    host.serve(LogApi.RESTORE, (from, append) -> replica(append.partition()).append(append, true));
    host.serve(
        LogApi.OWN_WRITES, (from, query) -> replica(query.partition()).ownWrites().answer(query));
    host.serve(LogApi.SAVED, (from, query) -> replica(query.partition()).ownWrites().saved());
    host.serve(LogApi.CHANGES, (from, query) -> replica(query.partition()).ranges().changes(query));
    host.serve(
        LogApi.NEWEST_POSTS,
        (from, query) -> replica(query.partition()).ranges().newestPosts(query));
    host.serve(
        LogApi.POST_SUMS, (from, query) -> replica(query.partition()).ranges().postSums(query));
    host.serve(LogApi.EVENTS, (from, query) -> replica(query.partition()).ranges().events(query));
    host.serve(LogApi.KNOWN, (from, query) -> replica(query.partition()).lookups().known(query));
    host.serve(
        LogApi.CHECKSUMS, (from, query) -> replica(query.partition()).lookups().checksums(query));
    host.serve(MirrorApi.PULL, (from, pull) -> replica(pull.partition()).rangesAbroad().pull(pull));
    host.serve(MirrorApi.SEAL, (from, seal) -> replica(seal.partition()).seal());
    host.serve(
        MirrorApi.PULL_BACK,
        (from, pull) -> replica(pull.partition()).rangesAbroad().pullBack(pull));
  }

  private Replica replica(int partition) {
    Replica replica = replicas.get(partition);
    if (replica == null) {
      throw new Refused(
          Refused.Reason.NOT_READY, "this node has no replica of partition " + partition);
    }
    return replica;
  }
}
