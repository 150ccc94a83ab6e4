package feedshift.harness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One item of {@code --faults}.
 *
 * @param role the victim's role, which is empty unless the fault strikes one node
 */
record PlannedFault(Harm harm, String role, Duration length) {
  private static final List<String> ROLES = List.of("gateway", "log", "control", "row", "list");
  private static final Pattern ITEM =
      Pattern.compile(
          "(partition|zone|power-cut|overload|(kill|freeze|starve)-(%s))(?::([1-9]\\d{0,2}))?"
              .formatted(String.join("|", ROLES)));
  private static final int NODE_FAULT_S = 10;
  private static final int PARTITION_S = 60;
  private static final int OVERLOAD_S = 25;

  /** Long enough for every call that went to the zone to time out. */
  private static final int ZONE_S = 20;

  /** A probe follows a post for ten minutes, which must cover a partition and its catch-up. */
  private static final int LONGEST_S = 300;

  enum Harm {
    STARVE,
    FREEZE,
    KILL,
    PARTITION,
    ZONE,
    POWER_CUT,
    OVERLOAD;

    String word() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Whether it is played once the row store serves alone, and not in a move. */
    boolean followsTheMove() {
      return this == ZONE || this == POWER_CUT || this == OVERLOAD;
    }
  }

  /** Takes items such as {@code kill-log} or {@code partition:30} with commas between them. */
  static List<PlannedFault> parse(String list) {
    List<PlannedFault> faults = new ArrayList<>();
    for (String item : list.split(",", -1)) {
      faults.addAll(item.strip().equals("all") ? all() : List.of(parseItem(item.strip())));
    }
    return faults;
  }

  String name() {
    return role.isEmpty() ? harm.word() : harm.word() + "-" + role;
  }

  private static List<PlannedFault> all() {
    List<PlannedFault> all = new ArrayList<>();
    for (Harm harm : List.of(Harm.STARVE, Harm.FREEZE, Harm.KILL)) {
      ROLES.forEach(role -> all.add(parseItem(harm.word() + "-" + role)));
    }
    all.add(parseItem("partition"));
    return all;
  }

  private static PlannedFault parseItem(String item) {
    Matcher parts = ITEM.matcher(item);
    if (!parts.matches()) {
      throw new RunFailed(
          "--faults does not know \"%s\". It takes all, partition, zone, power-cut, overload, and kill-, freeze- or starve- before one of %s. :SECONDS may follow a fault"
              .formatted(item, String.join(", ", ROLES)));
    }
    String word = Objects.requireNonNullElse(parts.group(2), parts.group(1));
    Harm harm = Harm.valueOf(word.toUpperCase(Locale.ROOT).replace('-', '_'));
    int usualS =
        switch (harm) {
          case PARTITION -> PARTITION_S;
          case ZONE -> ZONE_S;
          case OVERLOAD -> OVERLOAD_S;
          default -> NODE_FAULT_S;
        };
    int seconds = parts.group(4) == null ? usualS : Integer.parseInt(parts.group(4));
    if (seconds > LONGEST_S) {
      throw new RunFailed("a fault may last " + LONGEST_S + " seconds at most");
    }
    return new PlannedFault(
        harm, Objects.requireNonNullElse(parts.group(3), ""), Duration.ofSeconds(seconds));
  }
}
