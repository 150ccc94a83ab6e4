package feedshift.log.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.ForwardingDisk;
import feedshift.simhost.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReachedMarkTest {
  private final SimWorld world = new SimWorld(1);
  private boolean isFull;

  @Test
  void aMarkThatCannotBeWrittenIsSavedOnceTheDiskHasRoom() {
    Disk folder =
        new ForwardingDisk(world.disk(0)) {
          @Override
          public Disk folder(String name) {
            return inner.folder(name);
          }

          @Override
          public DiskFile open(String name) {
            if (isFull) {
              throw new UncheckedIOException(new IOException("No space left on device"));
            }
            return inner.open(name);
          }
        };
    var loop = world.host(0).newLoop("log");
    ReachedMark.put(folder, 3, loop);
    isFull = true;
    ReachedMark.put(folder, 7, loop);
    world.runFor(Duration.ofSeconds(5));
    assertEquals(3, ReachedMark.in(folder));

    isFull = false;
    world.runFor(Duration.ofSeconds(2));
    world.powerLoss(0);

    assertEquals(List.of("reached-7"), world.disk(0).list());
  }
}
