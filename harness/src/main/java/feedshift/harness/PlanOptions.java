package feedshift.harness;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape a run. */
final class PlanOptions {
  private enum Size {
    SMALL(1 / 1600.0, 1, 3, 10, 20),
    BOX(1 / 20.0, 1, 1, 20, 120),
    FULL(1, 1, 1, 20, 120);

    private final double fraction;
    private final double rateFactor;
    private final double pageFactor;
    private final int warmUpS;
    private final int phaseS;

    Size(double fraction, double rateFactor, double pageFactor, int warmUpS, int phaseS) {
      this.fraction = fraction;
      this.rateFactor = rateFactor;
      this.pageFactor = pageFactor;
      this.warmUpS = warmUpS;
      this.phaseS = phaseS;
    }
  }

  @Option(
      names = "--scale",
      paramLabel = "small|box|full",
      description = "The workload's size. Default: small.")
  private @Nullable String scale;

  @Option(
      names = "--fraction",
      paramLabel = "F",
      description = "Any fraction of the full counts and rates, in place of --scale.")
  private @Nullable Double fraction;

  @Option(
      names = "--shape",
      paramLabel = "standard|app|stars|growth|social",
      description = "The kind of traffic. Default: standard.")
  private String shape = "standard";

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Chooses every id, text and event. Default: 1.")
  private long seed = 1;

  @Option(
      names = "--rate-factor",
      paramLabel = "X",
      description = "Multiplies the rate of live events.")
  private double rateFactor = 1;

  @Option(
      names = "--page-factor",
      paramLabel = "X",
      description = "Multiplies the rates of page and counter reads.")
  private double pageFactor = 1;

  @Option(
      names = "--warm-up-s",
      paramLabel = "S",
      description = "Unmeasured seconds before the baseline. Default: 20, or 10 at small scale.")
  private @Nullable Integer warmUpS;

  @Option(
      names = "--baseline-s",
      paramLabel = "S",
      description = "Seconds before the move. Default: 120, or 20 at small scale.")
  private @Nullable Integer baselineS;

  @Option(
      names = "--after-s",
      paramLabel = "S",
      description = "Seconds after the move. Default: 120, or 20 at small scale.")
  private @Nullable Integer afterS;

  @Option(names = "--no-throttle", description = "Control run: backfill at full speed.")
  private boolean noThrottle;

  @Option(names = "--unbatched", description = "Control run: gather each page key by key.")
  private boolean unbatched;

  @Option(names = "--rollback", description = "Time a rollback and a second move before finishing.")
  private boolean rollback;

  @Option(names = "--keep-list", description = "Skip finish, and leave the list nodes running.")
  private boolean keepList;

  @Option(names = "--load-only", description = "Load the history and stop.")
  private boolean loadOnly;

  @Option(
      names = "--partitions",
      paramLabel = "FILE",
      description =
          "Where you note each cut and heal of the link, so that freshness is judged rightly.")
  private @Nullable Path partitions;

  @Option(
      names = "--faults",
      paramLabel = "LIST",
      description =
          "Play these faults, and report what each cost: all, or items such as kill-log,freeze-row:5,starve-gateway,partition:60,zone,power-cut,overload.")
  private @Nullable String faults;

  @Option(
      names = "--row-memory-mb",
      paramLabel = "MIB",
      description =
          "Growth: each row node's memory, page cache included. Default: 1024, or 512 below box scale.")
  private @Nullable Integer rowMemoryMb;

  @Option(
      names = "--grow-to",
      paramLabel = "N",
      description = "Growth: end at N times that much data on a row node. Default: 10.")
  private @Nullable Integer growTo;

  @Nullable Path partitions() {
    return partitions;
  }

  List<PlannedFault> faults() {
    return faults == null ? List.of() : PlannedFault.parse(faults);
  }

  Plan plan() {
    Size size = size();
    double share = fraction == null ? size.fraction : fraction;
    require(share > 0 && share <= 10, "--fraction must be above 0 and at most 10");
    require(rateFactor > 0 && rateFactor <= 1e4, "--rate-factor must be above 0 and at most 10000");
    require(pageFactor > 0 && pageFactor <= 1e4, "--page-factor must be above 0 and at most 10000");
    Scale counts = Scale.ofFraction(share);
    require(
        List.of("standard", "app", "stars", "growth", "social").contains(shape),
        "--shape takes standard, app, stars, growth or social");
    boolean grows = shape.equals("growth");
    require(
        grows || (rowMemoryMb == null && growTo == null),
        "--row-memory-mb and --grow-to need --shape growth");
    require(!grows || faults == null, "--faults cannot be used with --shape growth");
    require(rowMemoryMb == null || rowMemoryMb >= 1, "--row-memory-mb must be at least 1");
    require(growTo == null || growTo >= 1, "--grow-to must be at least 1");
    int usualMemoryMb = share < Size.BOX.fraction ? 512 : 1024;
    return new Plan(
        seed,
        counts,
        Shape.valueOf(shape.toUpperCase(Locale.ROOT)),
        Rates.of(counts, size.rateFactor * rateFactor, size.pageFactor * pageFactor),
        seconds(warmUpS, size.warmUpS, "--warm-up-s"),
        seconds(baselineS, size.phaseS, "--baseline-s"),
        seconds(afterS, size.phaseS, "--after-s"),
        !noThrottle,
        unbatched,
        rollback,
        keepList,
        loadOnly,
        partitions != null
            || faults().stream().anyMatch(fault -> fault.harm() == PlannedFault.Harm.PARTITION),
        grows ? Objects.requireNonNullElse(rowMemoryMb, usualMemoryMb) : 0,
        grows ? Objects.requireNonNullElse(growTo, 10) : 0);
  }

  private Size size() {
    if (scale == null) {
      return fraction == null ? Size.SMALL : Size.FULL;
    }
    require(fraction == null, "give --scale or --fraction, not both");
    require(List.of("small", "box", "full").contains(scale), "--scale takes small, box or full");
    return Size.valueOf(scale.toUpperCase(Locale.ROOT));
  }

  private static int seconds(@Nullable Integer given, int usual, String option) {
    require(given == null || (given >= 1 && given <= 3600), option + " must be from 1 to 3600");
    return given == null ? usual : given;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new RunFailed(otherwise);
    }
  }
}
