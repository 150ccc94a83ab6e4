package feedshift.simhost;

import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Virtual time, and the tasks that wait for it. Tasks due together run in the order added. */
final class Agenda {
  /** A task of one host, or of the test if it has none. */
  static final class Item implements Loop.Timer, Runnable {
    private final long due;
    private final long order;
    private final @Nullable SimHost host;
    private @Nullable Runnable task;

    private Item(long due, long order, @Nullable SimHost host, Runnable task) {
      this.due = due;
      this.order = order;
      this.host = host;
      this.task = task;
    }

    @Nullable SimHost host() {
      return host;
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }

  private final PriorityQueue<Item> items =
      new PriorityQueue<>(
          (a, b) -> a.due != b.due ? Long.compare(a.due, b.due) : Long.compare(a.order, b.order));
  private long now = Duration.ofHours(1).toNanos();
  private long added;

  long now() {
    return now;
  }

  Item add(long due, @Nullable SimHost host, Runnable task) {
    Item item = new Item(due, added++, host, task);
    items.add(item);
    return item;
  }

  void addFirst(Runnable task) {
    add(0, null, task);
  }

  void putBack(List<Item> overdue) {
    items.addAll(overdue);
  }

  /** Moves time to the next item and removes it, or moves time to {@code end} if that is sooner. */
  @Nullable Item advance(long end) {
    while (!items.isEmpty() && items.element().due <= end) {
      Item item = items.remove();
      if (item.task != null) {
        now = Math.max(now, item.due);
        return item;
      }
    }
    now = Math.max(now, end);
    return null;
  }
}
