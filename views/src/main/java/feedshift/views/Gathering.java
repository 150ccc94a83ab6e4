package feedshift.views;

import feedshift.core.Counters.Subject;
import feedshift.core.StoreApi;
import feedshift.engine.Lookups;
import feedshift.engine.Snapshot;
import java.util.Arrays;
import java.util.List;

/**
 * Answers one gather from the snapshots of its shards. Its keys are the query's posts, users and
 * restaurants, numbered in turn. All are added, and then read in the same order.
 */
public final class Gathering {
  private final StoreApi.GatherQuery query;
  private final StoreApi.Gathered gathered;
  private final Lookups lookups;
  private final int posts;
  private final int postsAndUsers;
  private int nextLookup;

  public Gathering(StoreApi.GatherQuery query) {
    this.query = query;
    posts = query.posts().length / 2;
    postsAndUsers = posts + query.users().length;
    lookups = new Lookups(keys() + posts);
    gathered =
        new StoreApi.Gathered(
            new long[posts * Subject.POST.slots()],
            query.bodies() ? Arrays.asList(new byte[posts][]) : List.of(),
            new long[query.users().length * Subject.USER.slots()],
            new long[query.restaurants().length * Subject.RESTAURANT.slots()]);
  }

  public int keys() {
    return postsAndUsers + query.restaurants().length;
  }

  /** The user or restaurant whose shard holds the key. */
  public long subjectOf(int key) {
    if (key < posts) {
      return query.posts()[2 * key];
    }
    return key < postsAndUsers
        ? query.users()[key - posts]
        : query.restaurants()[key - postsAndUsers];
  }

  public void add(int key, Tables tables, Snapshot snapshot) {
    long post = key < posts ? query.posts()[2 * key + 1] : 0;
    Subject kind =
        key < posts ? Subject.POST : key < postsAndUsers ? Subject.USER : Subject.RESTAURANT;
    lookups.add(snapshot, tables.counters(kind), subjectOf(key), post);
    if (key < posts && query.bodies()) {
      lookups.add(snapshot, tables.posts(), subjectOf(key), post);
    }
  }

  /** Puts the key's values into the answer. */
  public void read(int key) {
    if (nextLookup == 0) {
      lookups.prepare();
    }
    if (key >= postsAndUsers) {
      readCounters(Subject.RESTAURANT, gathered.restaurantCounters(), key - postsAndUsers);
    } else if (key >= posts) {
      readCounters(Subject.USER, gathered.userCounters(), key - posts);
    } else {
      readCounters(Subject.POST, gathered.postCounters(), key);
      if (query.bodies()) {
        gathered.bodies().set(key, ShardReader.stateOf(lookups.get(nextLookup++)));
      }
    }
  }

  public StoreApi.Gathered answer() {
    return gathered;
  }

  private void readCounters(Subject subject, long[] into, int index) {
    ShardReader.countersOf(lookups.get(nextLookup++), subject, into, index);
  }
}
