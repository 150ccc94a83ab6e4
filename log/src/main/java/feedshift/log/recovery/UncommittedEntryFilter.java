package feedshift.log.recovery;

import feedshift.core.api.DcState;
import feedshift.core.config.Dc;
import feedshift.log.partition.LogEntry;
import feedshift.log.partition.LogPoint;
import feedshift.log.partition.Partition;
import feedshift.log.partition.Places;
import feedshift.log.partition.StreamChecksum;
import feedshift.log.recovery.ServedMark.Mark;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * What shows that a group went on without an entry of an old log. Such an entry was never
 * acknowledged, and its content may since have got 409, so a refill must not save it as a rival.
 *
 * @param marks those of all three replicas' old logs
 * @param checksumAt that of today's home stream, up to a position
 */
record UncommittedEntryFilter(
    Partition partition,
    List<Mark> marks,
    List<DcState.Refill> refills,
    LongUnaryOperator checksumAt) {

  /**
   * Whether another old log has served in a later term. If an entry of this term was ever
   * committed, that log holds it, and saves it again.
   */
  boolean hasServedAfter(Mark own, int term) {
    return marks.stream().anyMatch(mark -> mark.lineage() == own.lineage() && mark.term() > term);
  }

  /** Whether the other data center has mirrored all before this entry, and then other events. */
  boolean hasReplaced(Mark own, LogEntry entry) {
    Dc home = partition.home();
    LogPoint before = entry.before();
    long start = before.place().position(home);
    long end = Math.min(entry.after().place().position(home), keptSince(own));
    if (start >= end || before.checksum(home) != checksumAt.applyAsLong(start)) {
      return false;
    }

    StreamChecksum checksum = new StreamChecksum(before.checksum(home));
    entry.forEach(
        before.place(),
        Places.with(before.place(), home, end),
        (event, _, offset, _) -> checksum.add(event, offset));
    return StreamChecksum.differ(checksum.value(), checksumAt.applyAsLong(end));
  }

  /** Up to here, today's home stream is what the old log's own group wrote. */
  private long keptSince(Mark own) {
    return refills.stream()
        .skip(own.refills())
        .filter(refill -> refill.dc() == partition.home())
        .mapToLong(refill -> refill.kept()[partition.number()])
        .min()
        .orElse(0);
  }
}
