package feedshift.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReadTimesTest {
  @Test
  void aCollectionIsTakenOutOfTheStageThatItLengthened() {
    AtomicLong nanos = new AtomicLong();
    AtomicLong pausedMillis = new AtomicLong(500);
    ReadTimes times = new ReadTimes(nanos::get, pausedMillis::get);
    nanos.addAndGet(1_500_000);
    times.waitedFor(ReadTimes.Stage.ROW);
    nanos.addAndGet(42_000_000);
    pausedMillis.addAndGet(40);
    times.waitedFor(ReadTimes.Stage.GATHER);
    assertThat(times.finish()).isEqualTo("row;dur=1.5, gather;dur=2.0, collection;dur=40.0");
  }
}
