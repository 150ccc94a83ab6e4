package feedshift.consensus.segment;

import feedshift.consensus.segment.SegmentLog.Damage;
import feedshift.runtime.DamagedData;
import java.util.List;

/**
 * Recognizes a peer's entries by what is left of damaged records. A peer that has restarted does
 * not know that its last entries are committed, and yet it may have the only intact copies.
 */
public final class Remains {
  private Remains() {}

  /**
   * The first of the offered entries, as far as they are proven to be this log's. Logs that have
   * one term at one index agree on all entries up to it.
   */
  public static List<Entry> recognize(SegmentLog log, Damage damage, List<Entry> offered) {
    int proven = 0;
    long offset = damage.offset();
    for (int place = 0; place < offered.size(); place++) {
      Entry entry = offered.get(place);
      long end = offset + entry.size();
      if (RecordCursor.hasPartOfHeader(damage.segment(), offset, entry)
          || entry.term() == termOfRecordEndingAt(log, damage.segment(), entry.index(), end)) {
        proven = place + 1;
      }
      offset = end;
    }
    return offered.subList(0, proven);
  }

  /**
   * The term of a record, as what follows it shows, or 0. The next record is of the same term
   * unless it opens another, and then it names this one. The log remembers its last term.
   */
  private static int termOfRecordEndingAt(SegmentLog log, Segment segment, long index, long end) {
    if (index == log.last().index()) {
      return end == segment.size() ? log.last().term() : 0;
    }
    if (index < log.lastIndexOf(segment)) {
      return RecordCursor.impliedTermBefore(segment, end, index + 1);
    }
    try {
      // A file that has lost its end is shorter than its records.
      return end >= segment.size() ? log.impliedTermBefore(index + 1) : 0;
    } catch (DamagedData nextFileToo) {
      return 0; // That record has been reported, and is mended first.
    }
  }
}
