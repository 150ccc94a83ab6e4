package feedshift.store.apply;

import feedshift.views.feeds.PostTableBuilder;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Gives lists of headers to a {@link PostTableBuilder} in their order. Now and then the builder
 * sorts for most of a second. Other threads then leave their lists here and go on, so that only one
 * partition's fetch stands still. Safe on any thread.
 */
final class HeaderQueue {
  private final PostTableBuilder builder;
  private final long mostBytes;
  private final Queue<byte[]> lists = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();
  private final ReentrantLock adding = new ReentrantLock();

  /** Past {@code mostBytes}, a caller waits for the builder. */
  HeaderQueue(PostTableBuilder builder, long mostBytes) {
    this.builder = builder;
    this.mostBytes = mostBytes;
  }

  void add(byte[] list) {
    lists.add(list);
    if (bytes.addAndGet(list.length) > mostBytes) {
      flush();
    } else if (adding.tryLock()) {
      try {
        drain();
      } finally {
        adding.unlock();
      }
    }
  }

  /** Returns once the builder has all lists that were added before. */
  void flush() {
    adding.lock();
    try {
      drain();
    } finally {
      adding.unlock();
    }
  }

  private void drain() {
    for (byte[] list = lists.poll(); list != null; list = lists.poll()) {
      bytes.addAndGet(-list.length);
      builder.add(list);
    }
  }
}
