package feedshift.cli.transfer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** The events that an import has passed over for one reason, and names at its end. Thread-safe. */
final class RefusedLines {
  private static final int NAMED = 20;
  private static final Comparator<InputEvent> BY_PLACE =
      Comparator.comparing(InputEvent::file)
          .thenComparingLong(InputEvent::line)
          .thenComparingLong(InputEvent::element);

  private final List<InputEvent> first = new ArrayList<>();
  private long count;

  synchronized void add(InputEvent event) {
    count++;
    first.add(event);
    first.sort(BY_PLACE);
    if (first.size() > NAMED) {
      first.removeLast();
    }
  }

  synchronized long count() {
    return count;
  }

  /** Such as "lines 3, 7". */
  synchronized String places() {
    return (count == 1 ? "line " : "lines ")
        + first.stream().map(InputEvent::place).collect(Collectors.joining(", "))
        + (count > NAMED ? " and " + (count - NAMED) + " more" : "");
  }
}
