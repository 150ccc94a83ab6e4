package feedshift.harness;

import java.util.EnumSet;
import java.util.List;

/** The kinds of traffic that a run can have. All of them share the standard history and mix. */
enum Shape {
  STANDARD,

  /** Single events, a load that swells, long pages, and a refresh after any own write. */
  APP,

  /** Heavy senders beside the ordinary traffic. */
  STARS,

  /** An import that makes the data outgrow the row nodes' memory. */
  GROWTH,

  /**
   * Both optional views, double taps, comments, pages with their likes, and reads of lists and
   * totals.
   */
  SOCIAL;

  /** The streams that this shape sends beside the main one. */
  List<SideStream> sideStreams(Scale scale, Dice dice) {
    return switch (this) {
      case STANDARD, APP, SOCIAL -> List.of();
      case STARS -> new Stars(scale, dice).streams();
      case GROWTH ->
          List.of(
              ImportedEvents.stream(scale, dice, Pace.onDemand(Math.min(5000, scale.actives()))));
    };
  }

  /** Whether both have the same events, so that a round of one can follow a round of the other. */
  boolean hasEventsOf(Shape other) {
    return this == other || EnumSet.of(STANDARD, APP).containsAll(List.of(this, other));
  }

  /** How many users this shape has beyond the scale's own. */
  int extraUsers() {
    return this == STARS ? Stars.USERS : 0;
  }
}
