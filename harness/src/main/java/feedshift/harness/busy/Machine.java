package feedshift.harness.busy;

import java.util.List;

/**
 * A process that stands for one machine.
 *
 * @param number its place among those of its role and data center, from 0
 */
record Machine(String dc, String role, int number) {
  static final String LOAD = "load";
  static final List<String> DCS = List.of("east", "west");
  static final List<String> ROLES = List.of("gateway", "log", "control", "row", "list", LOAD);

  String name() {
    return dc + "-" + role + "-" + (number + 1);
  }
}
