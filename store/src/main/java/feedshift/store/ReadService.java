package feedshift.store;

import feedshift.core.Counters;
import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.core.StoreApi;
import feedshift.engine.Snapshot;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import feedshift.views.ShardReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Answers reads on the network threads, from immutable versions. This is the fence: a copy answers
 * only at a cut in which its store owns the shard, under the epoch that the caller names.
 */
final class ReadService {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);
  private static final int MOST_WAITING = 4096;

  /** The copy is live and has yet to apply the cut. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // a refusal has no stack trace
  private static final Refused NOT_YET =
      new Refused(Refused.Reason.NOT_READY, "the cut is not applied yet");

  private record Waiting(long deadline, BooleanSupplier attempt, CompletableFuture<?> answer) {}

  private final Host host;
  private final Loop loop;
  private final Layout layout;
  private final Role role;
  private final Copies copies;
  private final List<Waiting> waiting = new ArrayList<>();
  private volatile BitSet barred = new BitSet();

  ReadService(StoreNode node, Copies copies) {
    host = node.host();
    loop = node.loop();
    layout = node.layout();
    role = node.role();
    this.copies = copies;
    serve(StoreApi.FEED, StoreApi.GATHER, EnumSet.of(role), _ -> true);
    serve(
        StoreApi.REHEARSE_FEED,
        StoreApi.REHEARSE_GATHER,
        EnumSet.of(Role.LIST, Role.ROW),
        caller -> caller == host.node());
  }

  /** A rehearsal differs only in these values, so that the code compiled for it stays good. */
  private void serve(
      Method<StoreApi.FeedQuery, StoreApi.FeedRow> feed,
      Method<StoreApi.GatherQuery, StoreApi.Gathered> gather,
      Set<Role> owners,
      IntPredicate callers) {
    host.serve(
        feed,
        (from, query) -> callers.test(from) ? answer(() -> feed(query, owners)) : notForOthers());
    host.serve(
        gather,
        (from, query) -> callers.test(from) ? answer(() -> gather(query, owners)) : notForOthers());
  }

  private static <R> CompletableFuture<R> notForOthers() {
    return CompletableFuture.failedFuture(
        new Refused(Refused.Reason.FAILED, "a node rehearses only with itself"));
  }

  /** Refuses reads of these shards from now on. The set must not change afterwards. */
  void bar(BitSet shards) {
    barred = shards;
  }

  /** Tries the reads that wait for a cut again. */
  void retryWaiting() {
    waiting.removeIf(read ->
        read.attempt().getAsBoolean()
            || (host.nanoTime() - read.deadline() > 0
                && read.answer().completeExceptionally(NOT_YET)));
  }

  @SuppressWarnings("ReferenceEquality") // NOT_YET is a marker
  private <R> CompletableFuture<R> answer(Supplier<R> read) {
    CompletableFuture<R> answer = new CompletableFuture<>();
    BooleanSupplier attempt =
        () -> {
          try {
            return answer.complete(read.get());
          } catch (RuntimeException e) {
            return e != NOT_YET && answer.completeExceptionally(e);
          }
        };
    if (!attempt.getAsBoolean()) {
      loop.execute(() -> {
        if (waiting.size() >= MOST_WAITING) {
          answer.completeExceptionally(
              new Refused(Refused.Reason.OVERLOADED, "too many reads wait for a cut"));
        } else if (!attempt.getAsBoolean()) {
          waiting.add(new Waiting(host.nanoTime() + LONGEST_WAIT.toNanos(), attempt, answer));
        }
      });
    }
    return answer;
  }

  private StoreApi.FeedRow feed(StoreApi.FeedQuery query, Set<Role> owners) {
    try (Opened shard = open(layout.shardOf(query.subject()), query.cut(), query.epoch(), owners)) {
      long[] entries =
          shard.read((reader, snapshot) ->
              reader.feed(snapshot, query.kind(), query.subject(), query.after(), query.limit()));
      long validThrough = query.cut();
      for (Version later : shard.later) {
        // Between two versions that skip cuts, an entry may have come and gone.
        if (later.cut().number() != validThrough + 1
            || later.cut().epochs()[shard.copy.shard] != query.epoch()
            || later.mayHaveChanged(query.kind(), query.subject())) {
          break;
        }
        validThrough = later.cut().number();
      }
      return new StoreApi.FeedRow(validThrough, entries);
    }
  }

  private StoreApi.Gathered gather(StoreApi.GatherQuery query, Set<Role> owners) {
    long[] posts = query.posts();
    StoreApi.Gathered gathered =
        new StoreApi.Gathered(
            new long[posts.length / 2 * Counters.Subject.POST.slots()],
            query.bodies() ? Arrays.asList(new byte[posts.length / 2][]) : List.of(),
            new long[query.users().length * Counters.Subject.USER.slots()],
            new long[query.restaurants().length * Counters.Subject.RESTAURANT.slots()]);
    long[] keys = keysByShard(query);
    for (int start = 0, end; start < keys.length; start = end) {
      int shardNumber = (int) (keys[start] >>> 32);
      for (end = start + 1; end < keys.length && keys[end] >>> 32 == shardNumber; ) {
        end++;
      }
      try (Opened shard = open(shardNumber, query.cut(), query.epochs()[shardNumber], owners)) {
        int first = start;
        int last = end;
        shard.read((reader, snapshot) -> {
          for (int key = first; key < last; key++) {
            gatherKey(reader, snapshot, query, (int) keys[key], gathered);
          }
          return gathered;
        });
      }
    }
    return gathered;
  }

  /**
   * Numbers the query's posts, users and restaurants in turn, and sorts them by shard, the upper
   * half.
   */
  private long[] keysByShard(StoreApi.GatherQuery query) {
    int posts = query.posts().length / 2;
    int users = posts + query.users().length;
    long[] keys = new long[users + query.restaurants().length];
    for (int key = 0; key < keys.length; key++) {
      long subject =
          key < posts
              ? query.posts()[2 * key]
              : key < users ? query.users()[key - posts] : query.restaurants()[key - users];
      keys[key] = (long) layout.shardOf(subject) << 32 | key;
    }
    Arrays.sort(keys);
    return keys;
  }

  private static void gatherKey(
      ShardReader reader,
      Snapshot snapshot,
      StoreApi.GatherQuery query,
      int key,
      StoreApi.Gathered into) {
    int user = key - query.posts().length / 2;
    int restaurant = user - query.users().length;
    if (restaurant >= 0) {
      reader.counters(
          snapshot,
          Counters.Subject.RESTAURANT,
          query.restaurants()[restaurant],
          0,
          into.restaurantCounters(),
          restaurant);
    } else if (user >= 0) {
      reader.counters(
          snapshot, Counters.Subject.USER, query.users()[user], 0, into.userCounters(), user);
    } else {
      long author = query.posts()[2 * key];
      long id = query.posts()[2 * key + 1];
      reader.counters(snapshot, Counters.Subject.POST, author, id, into.postCounters(), key);
      if (query.bodies()) {
        into.bodies().set(key, reader.post(snapshot, author, id));
      }
    }
  }

  private Opened open(int shard, long cut, int epoch, Set<Role> owners) {
    if (!owners.contains(Role.servingIn(epoch))) {
      throw new Refused(
          Refused.Reason.STALE_EPOCH, "epoch " + epoch + " is not the " + role + " store's");
    }
    Copy copy = copies.get(shard);
    List<Version> window = copy == null ? List.of() : copy.window();
    if (copy == null || window.isEmpty()) {
      throw new Refused(Refused.Reason.NOT_READY, "no live copy of shard " + shard);
    }
    if (barred.get(shard)) {
      throw new Refused(Refused.Reason.NOT_READY, "shard " + shard + " is not verified here");
    }
    if (cut > window.getLast().cut().number()) {
      throw NOT_YET;
    }
    int index = Copy.indexOf(window, cut);
    if (index >= 0 && window.get(index).cut().epochs()[shard] != epoch) {
      throw new Refused(
          Refused.Reason.STALE_EPOCH,
          "epoch " + epoch + " of shard " + shard + " is not in force at cut " + cut);
    }
    Snapshot snapshot = index < 0 ? null : window.get(index).snapshots().borrow();
    if (snapshot == null) {
      throw new Refused(
          Refused.Reason.CUT_TOO_OLD, "cut " + cut + " is outside the window of shard " + shard);
    }
    return new Opened(copy, window.get(index), snapshot, window.subList(index + 1, window.size()));
  }

  private final class Opened implements AutoCloseable {
    final Copy copy;
    final Version version;
    final Snapshot snapshot;
    final List<Version> later;

    Opened(Copy copy, Version version, Snapshot snapshot, List<Version> later) {
      this.version = version;
      this.copy = copy;
      this.snapshot = snapshot;
      this.later = later;
    }

    <T> T read(BiFunction<ShardReader, Snapshot, T> read) {
      try {
        return read.apply(copy.reader, snapshot);
      } catch (DamagedData damage) {
        copies.damaged(copy, damage);
        throw new Refused(Refused.Reason.NOT_READY, "shard " + copy.shard + " is damaged here");
      } catch (IllegalStateException e) {
        // A freed copy's directory may be unmapped under a read.
        throw copy.isClosed()
            ? new Refused(Refused.Reason.NOT_READY, "shard " + copy.shard + " was freed")
            : e;
      }
    }

    @Override
    public void close() {
      version.snapshots().giveBack(snapshot);
    }
  }
}
