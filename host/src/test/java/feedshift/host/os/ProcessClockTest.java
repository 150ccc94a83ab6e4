package feedshift.host.os;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProcessClockTest {
  private record Timer(long due, Runnable task) {}

  private long systemTime = -500;
  private final ProcessClock clock = new ProcessClock(() -> systemTime);
  private final List<Timer> timers = new ArrayList<>();
  private final List<Long> rang = new ArrayList<>();

  @Test
  void timersWaitWhileTheClockStandsStill() {
    clock.runFor(Duration.ofNanos(100));
    ringAfter(40);
    ringAfter(130);
    Loop.Timer cancelled = ringAfter(120);
    pass(1000);
    assertThat(clock.nanoTime()).isEqualTo(-400);
    assertThat(timers).isEmpty();

    cancelled.cancel();
    clock.runFor(Duration.ofNanos(100));
    clock.runFor(Duration.ofNanos(1));
    pass(50);
    assertThat(clock.nanoTime()).isEqualTo(-350);
    assertThat(rang).containsExactly(-460L, -370L);
  }

  private Loop.Timer ringAfter(long nanos) {
    return clock.schedule(this::setTimer, nanos, () -> rang.add(clock.nanoTime()));
  }

  private Loop.Timer setTimer(long nanos, Runnable task) {
    Timer timer = new Timer(systemTime + nanos, task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  private void pass(int nanos) {
    for (int i = 0; i < nanos; i++) {
      systemTime++;
      List<Timer> due = timers.stream().filter(timer -> timer.due <= systemTime).toList();
      timers.removeAll(due);
      due.forEach(timer -> timer.task.run());
    }
  }
}
