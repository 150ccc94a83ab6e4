package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.query.Values;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/**
 * Gathers the new posts, and their authors and restaurants, whose earlier values the set does not
 * know: a like, an edit or a delete may have come before its post. The answers enter the set as a
 * page's do. What cannot be gathered now is left to the first page that misses it.
 */
final class Prefetch {
  static final int KEYS_PER_GATHER = 512;
  private static final int MOST_GATHERS = 2;
  private static final int MOST_WAITING = 64 * KEYS_PER_GATHER;

  private final GatewayNode node;
  private final Contents contents;
  private final HotSet.Stores stores;
  private final Item item = new Item();

  /** A key and a post for each item. */
  private final LongArrayFIFOQueue waiting = new LongArrayFIFOQueue();

  private int gathers;

  Prefetch(GatewayNode node, Contents contents, HotSet.Stores stores) {
    this.node = node;
    this.contents = contents;
    this.stores = stores;
  }

  void add(CutChanges changes) {
    for (int entry = 0; entry < changes.size() && waiting.size() < 2 * MOST_WAITING; entry++) {
      if (changes.isOfPosting(entry) && !contents.knows(changes.get(entry, item))) {
        waiting.enqueue(item.key);
        waiting.enqueue(item.post);
      }
    }
    gather();
  }

  /**
   * It asks at the visible cut, which the stores have. That is usually before the post's own cut,
   * so the post is ready when that becomes visible.
   */
  private void gather() {
    Window window = contents.window();
    Cut cut = node.safeCut();
    if (window == null || window.stepsTo(cut) < 0) {
      return;
    }
    while (gathers < MOST_GATHERS && !waiting.isEmpty()) {
      Values values = new Values(KEYS_PER_GATHER, true);
      for (int i = 0; i < KEYS_PER_GATHER && !waiting.isEmpty(); i++) {
        long key = waiting.dequeueLong();
        long post = waiting.dequeueLong();
        if (post >= 0) {
          values.addPost(key, post);
        } else {
          (post == Item.USER ? values.users : values.restaurants).keys.add(key);
        }
      }
      gathers++;
      stores.gather(
          values,
          cut,
          () -> {
            gathers--;
            gather();
          });
    }
  }
}
