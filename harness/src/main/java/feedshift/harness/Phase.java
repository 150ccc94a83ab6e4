package feedshift.harness;

import tools.jackson.databind.node.ObjectNode;

/** The whole seconds of a round from {@code from} to just before {@code to}. */
record Phase(String name, int from, int to, ObjectNode usage) {
  static final String WARM_UP = "warm_up";
  static final String BASELINE = "baseline";
  static final String MOVE = "move";
  static final String TRAILING = "trailing";
  static final String AFTER = "after";
}
