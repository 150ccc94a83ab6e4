package feedshift.peers;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Every run of every measure. */
final class Figures {
  private final Map<String, List<Double>> runs = new LinkedHashMap<>();

  void add(String name, double value) {
    runs.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
    System.err.println(name + ": " + rounded(value).toPlainString());
  }

  double median(String name) {
    List<Double> sorted = Objects.requireNonNull(runs.get(name), name).stream().sorted().toList();
    return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
  }

  /** The rate of all runs together, if each did the same work. A slow first run counts in full. */
  double overall(String name) {
    List<Double> rates = Objects.requireNonNull(runs.get(name), name);
    return rates.size() / rates.stream().mapToDouble(rate -> 1 / rate).sum();
  }

  Map<String, List<BigDecimal>> all() {
    Map<String, List<BigDecimal>> all = new LinkedHashMap<>();
    runs.forEach((name, values) -> all.put(name, values.stream().map(Figures::rounded).toList()));
    return all;
  }

  static BigDecimal rounded(double value) {
    return new BigDecimal(BigDecimal.valueOf(value).round(new MathContext(3)).toPlainString());
  }
}
