package feedshift.control;

import feedshift.core.ControlApi.AuditEntry;
import feedshift.core.ControlApi.AuditPage;
import feedshift.core.ControlApi.AuditQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The last thousand commands, in the order in which they were committed. */
final class AuditTrail {
  private static final int KEPT = 1000;

  /** Every gateway gets these with each status. */
  private static final int LATEST = 50;

  private final List<AuditEntry> entries;

  AuditTrail(List<AuditEntry> entries) {
    this.entries = new ArrayList<>(entries);
  }

  void add(List<AuditEntry> commands) {
    entries.addAll(commands);
    entries.subList(0, Math.max(0, entries.size() - KEPT)).clear();
  }

  List<AuditEntry> all() {
    return List.copyOf(entries);
  }

  List<AuditEntry> latest() {
    return List.copyOf(entries.subList(Math.max(0, entries.size() - LATEST), entries.size()));
  }

  /** The page's place is found by an equal time, since leaders' clocks need not rise. */
  AuditPage page(AuditQuery query) {
    int end =
        query.before() < 0
            ? entries.size()
            : IntStream.range(0, entries.size())
                .filter(i -> timeOf(i) == query.before())
                .findFirst()
                .orElse(0);
    int start = Math.max(0, end - Math.max(1, query.limit()));
    while (start > 0 && timeOf(start - 1) == timeOf(start)) {
      start--;
    }
    return new AuditPage(List.copyOf(entries.subList(start, end).reversed()), start > 0);
  }

  private long timeOf(int index) {
    return entries.get(index).wallMillis();
  }
}
