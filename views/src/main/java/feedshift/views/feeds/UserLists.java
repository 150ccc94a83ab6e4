package feedshift.views.feeds;

import feedshift.core.api.StoreApi;
import feedshift.core.api.ViewApi;
import feedshift.core.feed.FeedEntries;
import feedshift.core.feed.FeedKey;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.Bytes;
import java.util.ArrayList;
import java.util.List;

/** Lists of users that are stored as feeds. An entry's id is the user, and its author the owner. */
public final class UserLists {
  private UserLists() {}

  /** Subjects of one owner never share a row. */
  public static long rowOf(long owner, long subject) {
    return (Bytes.mix(owner) + subject) & Long.MAX_VALUE;
  }

  /** Reads a stretch of a list, past the entries of any other owner in its row. */
  public static List<ViewApi.Item> read(
      Snapshot snapshot,
      Table table,
      ViewApi.ListStretch list,
      ReadBudget budget,
      KnownStretches known) {
    ViewApi.Item start = list.after();
    FeedKey after = start == null ? null : new FeedKey(start.time(), start.user(), list.owner());
    List<ViewApi.Item> items = new ArrayList<>();
    for (int read = list.limit(); read == list.limit() && items.size() < list.limit(); ) {
      FeedReader reader = new FeedReader(new StoreApi.Stretch(after, list.limit()), budget, known);
      reader.addList(snapshot, table, list.row());
      read = FeedEntries.count(reader.entries());
      for (int i = 0; i < read && items.size() < list.limit(); i++) {
        after = FeedEntries.key(reader.entries(), i);
        if (after.author() == list.owner()) {
          items.add(new ViewApi.Item(after.time(), after.id()));
        }
      }
    }
    return items;
  }
}
