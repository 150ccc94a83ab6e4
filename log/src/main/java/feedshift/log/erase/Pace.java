package feedshift.log.erase;

import java.time.Duration;

/**
 * How fast a pass goes. A routine one begins about 4.5 days before its deadline on the disk, and 17
 * before that in the archive. It speeds up as it uses that time, whatever the log's size.
 */
enum Pace {
  /** It rests after each file. */
  LEISURELY,
  /** It keeps to a number of bytes a second. */
  STEADY,
  UNLIMITED;

  private static final Duration LEISURE_ON_DISK = Duration.ofDays(1);
  private static final Duration LEISURE_IN_ARCHIVE = Duration.ofDays(4);

  static Pace of(Progress.Pass pass, long wallMillis) {
    Duration leisure =
        pass.stage() == Progress.Stage.ARCHIVE ? LEISURE_IN_ARCHIVE : LEISURE_ON_DISK;
    long used = Math.abs(wallMillis - pass.goal().beganAt()) / leisure.toMillis();
    if (used >= 2) {
      return UNLIMITED;
    }
    return used == 1 || pass.goal().isUrgent() ? STEADY : LEISURELY;
  }
}
