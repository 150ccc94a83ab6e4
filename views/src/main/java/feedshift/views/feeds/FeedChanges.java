package feedshift.views.feeds;

import feedshift.core.config.Sharding;
import feedshift.runtime.ByteReader;
import feedshift.views.changes.FollowChange;
import feedshift.views.changes.RestrictionChange;
import feedshift.views.changes.Slice;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Workspace;

/** Sorts a shard's follows and restaurant posts for a {@link FeedAdvance}. */
public final class FeedChanges implements AutoCloseable {
  final RecordSorter follows;
  final RestaurantFeeds restaurants;
  long followEvents;

  public FeedChanges(Sharding sharding, Workspace space) {
    follows = FollowBatch.newSorter(space.part(2));
    restaurants = new RestaurantFeeds(sharding, space.part(8));
  }

  public void add(Slice slice) {
    ByteReader section = slice.read(Slice.Section.FOLLOWS);
    for (FollowChange change = new FollowChange(); change.next(section); followEvents++) {
      FollowBatch.sortInto(follows, change);
    }
    for (RestrictionChange change = new RestrictionChange(slice); change.next(); followEvents++) {
      FollowBatch.sortInto(follows, change);
    }
    restaurants.add(slice.read(Slice.Section.RESTAURANT_POSTS));
  }

  @Override
  public void close() {
    follows.close();
    restaurants.close();
  }
}
