package feedshift.log.recovery;

import feedshift.core.api.DcApi;
import feedshift.core.config.Dc;
import feedshift.runtime.Method;

/** The calls between a partition's replicas, and nodes that have only old logs of it. */
public final class OldLogApi {
  /** Whether a node has a log whose events a lineage may lack. */
  public static final Method<PendingQuery, DcApi.Verdict> IS_PENDING =
      Method.of(152, "old_log_is_pending", PendingQuery.class, DcApi.Verdict.class);

  /** Asks the leader for a {@link CurrentLog#checksumAt}. */
  public static final Method<ChecksumQuery, Checksum> CHECKSUM =
      Method.of(153, "current_checksum", ChecksumQuery.class, Checksum.class);

  private OldLogApi() {}

  public record PendingQuery(int partition, long lineage) {}

  public record ChecksumQuery(int partition, long lineage, Dc stream, long position) {}

  public record Checksum(long value) {}
}
