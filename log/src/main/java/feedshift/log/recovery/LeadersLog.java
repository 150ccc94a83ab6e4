package feedshift.log.recovery;

import feedshift.core.config.Dc;
import feedshift.log.partition.Partition;
import feedshift.log.recovery.OldLogApi.ChecksumQuery;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The {@link CurrentLog} for a node that has no replica of it. No thread may wait for the leader,
 * so a comparison ends with {@link Unasked}, and is made again once the answer is here.
 */
final class LeadersLog implements CurrentLog {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY = Duration.ofMillis(100);

  /** A checksum has yet to be fetched. */
  final class Unasked extends RuntimeException {
    private final transient ChecksumQuery query;

    private Unasked(ChecksumQuery query) {
      this.query = query;
    }

    /** Call on the loop. */
    void ask(Runnable then) {
      int node = leader.leader();
      loop.call(
          node,
          OldLogApi.CHECKSUM,
          query,
          TIMEOUT,
          checksum -> {
            answers.put(query, checksum.value());
            then.run();
          },
          refusal -> {
            leader.refusedBy(node, refusal);
            loop.schedule(RETRY, () -> ask(then));
          });
    }
  }

  private final int partition;
  private final long lineage;
  private final Loop loop;
  private final LeaderFinder leader;
  private final Map<ChecksumQuery, Long> answers = new ConcurrentHashMap<>();

  LeadersLog(Partition partition, long lineage, Loop loop) {
    this.partition = partition.number();
    this.lineage = lineage;
    this.loop = loop;
    leader = new LeaderFinder(partition.layout().logReplicas(partition.home(), partition.number()));
  }

  @Override
  public long checksumAt(Dc stream, long position) {
    var query = new ChecksumQuery(partition, lineage, stream, position);
    Long answer = answers.get(query);
    if (answer == null) {
      throw new Unasked(query);
    }
    return answer;
  }
}
