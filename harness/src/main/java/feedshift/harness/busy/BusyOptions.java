package feedshift.harness.busy;

import feedshift.harness.RunFailed;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that take cores from a local cluster's processes. */
public final class BusyOptions {
  static final String STARVE = "--starve";
  static final String TRACE = "--stolen-cores";

  @Option(
      names = STARVE,
      paramLabel = "ROLE",
      split = ",",
      description =
          "On a wider local cluster, one machine of each of these roles loses half of its time: gateway, log, control, row, list or load. A role that is named twice has two such machines. `all` is all but load, and `none` is the control run.")
  private List<String> roles = List.of();

  @Option(
      names = TRACE,
      paramLabel = "CSV",
      description = "On that cluster, every machine loses what this recorded trace says.")
  private @Nullable Path trace;

  public boolean areGiven() {
    return trace != null || !roles.isEmpty();
  }

  Steal steal() {
    if (trace != null) {
      if (!roles.isEmpty()) {
        throw new RunFailed("give " + STARVE + " or " + TRACE + ", not both");
      }
      return StealTrace.read(trace);
    }
    List<String> starved = new ArrayList<>();
    for (String role : roles) {
      if (role.equals("all")) {
        Machine.ROLES.stream().filter(any -> !any.equals(Machine.LOAD)).forEach(starved::add);
      } else if (Machine.ROLES.contains(role)) {
        starved.add(role);
      } else if (!role.equals("none")) {
        throw new RunFailed(
            STARVE + " takes all, none, or some of " + Machine.ROLES + ", not " + role);
      }
    }
    return Steal.halfOfOne(starved);
  }
}
