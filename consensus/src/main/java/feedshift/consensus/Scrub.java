package feedshift.consensus;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slowly reads the whole log again and again. Old entries are otherwise read only by a replay, so
 * damage could wait unseen until every replica had some in the same place. A failed read starts the
 * {@link Repair}.
 */
final class Scrub {
  static final Duration FIRST_DELAY = Duration.ofMinutes(10);

  private static final Logger LOG = LoggerFactory.getLogger(Scrub.class);
  private static final int SLICE_BYTES = 1 << 20;
  private static final Duration BETWEEN_SLICES = Duration.ofSeconds(1);
  private static final Duration BETWEEN_PASSES = Duration.ofDays(1);

  private final Group group;
  private final SegmentLog log;

  Scrub(Group group, SegmentLog log) {
    this.group = group;
    this.log = log;
  }

  void start() {
    after(FIRST_DELAY, 1);
  }

  private void after(Duration delay, long from) {
    group
        .loop()
        .schedule(
            delay,
            () ->
                group
                    .loop()
                    .offload(
                        group.host().background(),
                        () -> readSlice(from),
                        this::goOnAt,
                        failure -> {
                          // Past the entry, so that one which no peer can mend does not hide the
                          // rest.
                          LOG.warn(
                              "{} cannot read entry {}: {}", group, from, failure.getMessage());
                          goOnAt(from + 1);
                        }));
  }

  private long readSlice(long from) {
    return from + log.someEntries(from, log.committed(), SLICE_BYTES).size();
  }

  private void goOnAt(long next) {
    if (next > log.committed()) {
      after(BETWEEN_PASSES, 1);
    } else {
      after(BETWEEN_SLICES, next);
    }
  }
}
