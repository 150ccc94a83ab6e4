package feedshift.gateway.hot;

import feedshift.core.event.PostState;
import feedshift.gateway.query.Values;

/** Gives one read's {@link Values} all that a hot set has for them, on the read's own loop. */
final class Lookup {
  private final Contents contents;
  private final Window window;
  private final int steps;
  private final Values values;
  private final Item item = new Item();

  int hits;
  int misses;

  @SuppressWarnings("unused") // it only keeps the compiler from dropping loads
  private long touched;

  /** Takes how many of the window's changes lead to the read's cut. */
  Lookup(Contents contents, Window window, int steps, Values values) {
    this.contents = contents;
    this.window = window;
    this.steps = steps;
    this.values = values;
  }

  /** The posts come first, because they name their restaurants. */
  void run(long mostStateBytes) {
    long[] hashes = new long[values.postIds.size()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = Item.hash(values.posts.keys.getLong(i), values.postIds.getLong(i));
    }
    touched += contents.table.touch(hashes, hashes.length);
    for (int i = 0; i < hashes.length && values.stateBytes() < mostStateBytes; i++) {
      if (read(values.posts, i, values.postIds.getLong(i)) && values.withStates) {
        values.setState(i, item.state);
        long restaurant = PostState.restaurant(item.state);
        if (restaurant >= 0) {
          values.restaurants.add(restaurant);
        }
      }
    }
    readAll(values.users, Item.USER);
    readAll(values.restaurants, Item.RESTAURANT);
  }

  private void readAll(Values.Column column, long post) {
    long[] hashes = new long[column.keys.size()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = Item.hash(column.keys.getLong(i), post);
    }
    touched += contents.table.touch(hashes, hashes.length);
    for (int i = 0; i < hashes.length; i++) {
      if (post != Item.USER || values.needsOnlyPostCountsOf(i)) {
        read(column, i, post);
      }
    }
  }

  private boolean read(Values.Column column, int index, long post) {
    if (column.isKnown(index)) {
      return false;
    }
    if (!contents.read(window, steps, item.name(column.keys.getLong(index), post))) {
      misses++;
      return false;
    }
    column.setKnown(index, item.counts);
    hits++;
    return true;
  }
}
