package feedshift.simulation;

import java.util.EnumSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/** What an operator may have to do. An {@link Overlap} draws two or more. */
enum Procedure {
  /** The east starts alone, and the west joins it. */
  JOIN,
  ABANDON,
  /** A data center loses disks, and is filled from the other. */
  REFILL,
  /** A data center that is alone loses control's disks, and is filled from its own logs. */
  LONE_REFILL,
  /** A data center starts on earlier copies of its disks, and then gets the newest back. */
  OLD_DISKS,
  SEATS,
  /** Random commands of the move, or of the second move if there is one. */
  MOVE,
  SECOND_MOVE,
  DRAIN,
  VIEWS,
  PURGE;

  static Set<Procedure> draw(RandomGenerator random) {
    Set<Procedure> drawn = EnumSet.noneOf(Procedure.class);
    for (int count = random.nextInt(2, 7); drawn.size() < count; ) {
      drawn.add(values()[random.nextInt(values().length)]);
    }
    if (drawn.contains(LONE_REFILL) && !drawn.contains(JOIN) && !drawn.contains(ABANDON)) {
      drawn.add(random.nextBoolean() ? JOIN : ABANDON);
    }
    return drawn;
  }
}
