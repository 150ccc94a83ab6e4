package feedshift.consensus.segment;

import feedshift.consensus.segment.SegmentLog.Damage;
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
      if (RecordCursor.hasPartOfHeader(damage.segment(), offset, entry)) {
        proven = place + 1;
      }
      offset += entry.size();
    }
    return proven == 0 && leavesNoOtherTerm(log, damage, offered, offset)
        ? offered
        : offered.subList(0, proven);
  }

  /**
   * Whether the entries fill the gap exactly, with terms between those on both sides. That proves
   * nothing by itself, but tells most entries of an old disk from the right ones.
   */
  public static boolean fit(SegmentLog log, Damage damage, List<Entry> offered) {
    Entry last = offered.getLast();
    long end = damage.offset() + offered.stream().mapToLong(Entry::size).sum();
    RecordCursor next = new RecordCursor(damage.segment(), end);
    boolean endsRight;
    if (next.holds(last.index() + 1)) {
      // Only an internal record begins a term.
      endsRight = next.isInternal() ? last.term() <= next.term() : last.term() == next.term();
    } else {
      boolean endsLog = last.index() == log.last().index();
      endsRight =
          end == damage.segment().size()
              && (endsLog ? last.term() == log.last().term() : last.term() <= log.last().term());
    }
    return endsRight && offered.getFirst().term() >= log.termAt(damage.index() - 1);
  }

  /**
   * With no header left, the records on both sides may show that no term began in between. It would
   * have begun with an empty record, and its number would lie between theirs.
   */
  private static boolean leavesNoOtherTerm(
      SegmentLog log, Damage damage, List<Entry> offered, long endOffset) {
    Entry last = offered.getLast();
    RecordCursor next = new RecordCursor(damage.segment(), endOffset);
    return next.holds(last.index() + 1)
        && last.term() == log.termAt(damage.index() - 1)
        && (offered.size() == 1 || next.term() == last.term() + (next.isInternal() ? 1 : 0));
  }
}
