package feedshift.peers.node;

import feedshift.harness.RawEvents;
import java.nio.file.Path;

/**
 * A run's events, and the folder for what is generated from them. Seconds count from the history's
 * end.
 *
 * @param lastSecond where the live traffic ends
 */
record Data(RawEvents events, Path folder, long seed, double fraction, int lastSecond) {
  /** The traffic that arrives while a move at full scale fetches the history. */
  static final int FETCHED_SECOND = 110;

  /** And what has arrived once it has built its copies. Live cuts go on from here. */
  static final int BUILT_SECOND = 150;

  static Data of(Path folder, long seed, double fraction, int liveSeconds) {
    int last = BUILT_SECOND + liveSeconds;
    return new Data(new RawEvents(seed, fraction, last), folder, seed, fraction, last);
  }

  /** The name has everything that the file's content depends on. */
  Path file(String name) {
    return folder.resolve("%s-seed%d-fraction%s".formatted(name, seed, fraction));
  }
}
