package feedshift.simulation;

import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;

/** The ways in which nodes fall behind while they stay up and connected. */
enum Stall {
  HUNG_DISKS,
  FULL_DISKS,
  /** The disks have less room than the log keeps in reserve, so no write fails. */
  NEARLY_FULL_DISKS,
  /** The nodes run for a moment now and then, and give up some of their paced tasks. */
  STARVED;

  private static final long UNLIMITED = 1L << 40;

  /** Stalls the nodes until the returned task is run. */
  Runnable begin(SimWorld world, int... nodes) {
    AtomicBoolean isOver = new AtomicBoolean();
    for (int node : nodes) {
      SimDisk disk = world.disk(node);
      switch (this) {
        case HUNG_DISKS -> disk.setHung(true);
        case FULL_DISKS -> disk.setCapacity(disk.usedBytes());
        case NEARLY_FULL_DISKS -> disk.setCapacity(disk.usedBytes() + (64 << 20));
        case STARVED -> starve(world, node, isOver);
      }
    }
    return () -> {
      isOver.set(true);
      Arrays.stream(nodes).forEach(node -> end(world, node));
    };
  }

  private void end(SimWorld world, int node) {
    switch (this) {
      case HUNG_DISKS -> world.disk(node).setHung(false);
      case FULL_DISKS, NEARLY_FULL_DISKS -> world.disk(node).setCapacity(UNLIMITED);
      case STARVED -> world.resume(node);
    }
  }

  private static void starve(SimWorld world, int node, AtomicBoolean isOver) {
    if (!isOver.get()) {
      world.pause(node);
      world.starveIdleThread(node, 1 + (int) (world.nanoTime() / 1000 % 8));
      world.after(
          Duration.ofMillis(world.random().nextInt(300, 2000)),
          () -> {
            world.resume(node);
            world.after(Duration.ofMillis(25), () -> starve(world, node, isOver));
          });
    }
  }
}
