package feedshift.harness.busy;

import static java.nio.charset.StandardCharsets.UTF_8;

import feedshift.harness.RunFailed;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.input.BOMInputStream;

/** The cores that real machines lost to their hosts, which it plays again and again. */
final class StealTrace implements Steal {
  private static final Pattern NAME =
      Pattern.compile("(e|east|w|west)-(" + String.join("|", Machine.ROLES) + ")-\\d+");
  private static final int FIRST_SAMPLE = 2;

  /** A machine that loses more would hardly run. */
  private static final double MOST_SHARE = 0.9;

  /** Pauses for less would be too short to play with signals. */
  private static final double LEAST_SHARE = 0.04;

  private final double stepSeconds;

  /** The lost share in each step, for the machines of each kind in the file's order. */
  private final Map<String, List<double[]>> shares = new HashMap<>();

  static StealTrace read(Path file) {
    try (Reader text = new InputStreamReader(BOMInputStream.builder().setPath(file).get(), UTF_8)) {
      return new StealTrace(
          CSVFormat.DEFAULT.builder().setTrim(true).get().parse(text).getRecords());
    } catch (IOException | UncheckedIOException e) {
      throw new RunFailed("cannot read the trace " + file, e);
    }
  }

  private StealTrace(List<CSVRecord> lines) {
    if (lines.size() < 2 || lines.getFirst().size() < FIRST_SAMPLE + 2) {
      throw new RunFailed(
          "a trace needs a header like machine,cores,0,5,10 and a line for each machine");
    }
    CSVRecord header = lines.getFirst();
    stepSeconds = number(header, FIRST_SAMPLE + 1) - number(header, FIRST_SAMPLE);
    if (stepSeconds <= 0) {
      throw wrong(header, "its seconds must rise");
    }
    for (CSVRecord line : lines.subList(1, lines.size())) {
      Matcher name = NAME.matcher(line.get(0));
      if (!name.matches()) {
        throw wrong(line, "name the machine like east-log-0, with a role of " + Machine.ROLES);
      }
      if (line.size() != header.size()) {
        throw wrong(line, "it has " + line.size() + " columns, and the header " + header.size());
      }
      double cores = number(line, 1);
      if (cores == 0) {
        throw wrong(line, "the machine has no cores");
      }
      double[] lost = new double[line.size() - FIRST_SAMPLE];
      for (int step = 0; step < lost.length; step++) {
        lost[step] = Math.min(MOST_SHARE, number(line, FIRST_SAMPLE + step) / cores);
      }
      shares.computeIfAbsent(kind(name.group(1), name.group(2)), _ -> new ArrayList<>()).add(lost);
    }
  }

  @Override
  public Loss at(Machine machine, double seconds) {
    List<double[]> like = shares.getOrDefault(kind(machine.dc(), machine.role()), List.of());
    if (machine.number() >= like.size()) {
      return Loss.NONE;
    }
    double[] lost = like.get(machine.number());
    double share = lost[(int) (seconds / stepSeconds % lost.length)];
    // A busier host also holds a machine for longer. journal/busy-hosts.md has this fit.
    double longestMs = Math.clamp(40 * Math.pow(share / 0.375, 1.6), 5, 60);
    return share < LEAST_SHARE ? Loss.NONE : new Loss(share, longestMs / 8, longestMs);
  }

  private static String kind(String dc, String role) {
    return dc.charAt(0) + role;
  }

  private static double number(CSVRecord line, int column) {
    if (!line.get(column).matches("\\d{1,9}(\\.\\d+)?")) {
      throw wrong(line, "column " + (column + 1) + " is not a number like 0.25");
    }
    return Double.parseDouble(line.get(column));
  }

  private static RunFailed wrong(CSVRecord line, String why) {
    return new RunFailed("row " + line.getRecordNumber() + " of the trace: " + why);
  }
}
