package feedshift.harness.history;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** How one promise fared: the answers held against it, and the first that broke it. */
public record Verdict(Promise promise, long checked, long violations, List<String> examples) {
  public boolean held() {
    return violations == 0;
  }

  /** One line, and under it an indented line for each example. */
  @Override
  public String toString() {
    String outcome = !held() ? "BROKEN" : checked == 0 ? "untried" : "held";
    return String.format(
            Locale.ROOT,
            "%-7s %-16s %,9d checked %,7d wrong",
            outcome,
            promise.title(),
            checked,
            violations)
        + examples.stream().map(example -> "\n          " + example).collect(Collectors.joining());
  }
}
