package feedshift.store;

import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.core.StoreApi;
import feedshift.engine.Snapshot;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import feedshift.views.Gathering;
import feedshift.views.ShardReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

  /** The copies that answer, and the stores in whose epochs they do. */
  private static final class Source {
    final Set<Role> owners;
    volatile Copies copies;

    Source(Copies copies, Set<Role> owners) {
      this.copies = copies;
      this.owners = owners;
    }
  }

  private final Host host;
  private final Loop loop;
  private final Layout layout;
  private final Role role;
  private final DiskQueue disk;
  private final Source rehearsed;
  private final List<Waiting> waiting = new ArrayList<>();
  private volatile BitSet barred = new BitSet();

  ReadService(StoreNode node, Copies copies) {
    host = node.host();
    loop = node.loop();
    layout = node.layout();
    role = node.role();
    disk = new DiskQueue(host);
    serve(StoreApi.FEED, StoreApi.GATHER, new Source(copies, EnumSet.of(role)), _ -> true);
    rehearsed = new Source(copies, EnumSet.of(Role.LIST, Role.ROW));
    serve(
        StoreApi.REHEARSE_FEED,
        StoreApi.REHEARSE_GATHER,
        rehearsed,
        caller -> caller == host.node());
  }

  /** A rehearsal differs only in these values, so that the code compiled for it stays good. */
  private void serve(
      Method<StoreApi.FeedQuery, StoreApi.FeedRow> feed,
      Method<StoreApi.GatherQuery, StoreApi.Gathered> gather,
      Source source,
      IntPredicate callers) {
    host.serve(
        feed,
        (from, query) -> callers.test(from) ? answer(() -> feed(query, source)) : notForOthers());
    host.serve(
        gather,
        (from, query) -> callers.test(from) ? answer(() -> gather(query, source)) : notForOthers());
  }

  private static <R> CompletableFuture<R> notForOthers() {
    return CompletableFuture.failedFuture(
        new Refused(Refused.Reason.FAILED, "a node rehearses only with itself"));
  }

  /** Has these copies answer the node's own rehearsed reads, and no others. */
  void rehearseOn(Copies copies) {
    rehearsed.copies = copies;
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
            disk.answer(read, answer);
            return true;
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

  private StoreApi.FeedRow feed(StoreApi.FeedQuery query, Source source) {
    try (Opened shard = open(layout.shardOf(query.subject()), query.cut(), query.epoch(), source)) {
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

  private StoreApi.Gathered gather(StoreApi.GatherQuery query, Source source) {
    Gathering gathering = new Gathering(query);
    Opened[] shardOfKey = new Opened[gathering.keys()];
    @Nullable Opened[] shards = new Opened[layout.shards()];
    try {
      for (int key = 0; key < shardOfKey.length; key++) {
        int number = layout.shardOf(gathering.subjectOf(key));
        Opened shard = shards[number];
        if (shard == null) {
          shard = open(number, query.cut(), query.epochs()[number], source);
          shards[number] = shard;
        }
        shardOfKey[key] = shard;
        gathering.add(key, shard.copy.reader.tables(), shard.snapshot);
      }
      List<byte[]> bodies = gathering.answer().bodies();
      long room = Math.min(query.maxBodyBytes(), StoreApi.GatherQuery.MAX_BODY_BYTES);
      for (int key = 0; key < shardOfKey.length; key++) {
        int next = key;
        shardOfKey[key].read((_, _) -> {
          gathering.read(next);
          return gathering;
        });
        room -= key < bodies.size() ? bodies.get(key).length : 0;
        if (room < 0) {
          return withCounters(bodies.subList(0, key), query, source);
        }
      }
      return gathering.answer();
    } finally {
      for (Opened shard : shards) {
        if (shard != null) {
          shard.close();
        }
      }
    }
  }

  /** The answer to a gather whose other bodies do not fit. */
  private StoreApi.Gathered withCounters(
      List<byte[]> bodies, StoreApi.GatherQuery query, Source source) {
    StoreApi.Gathered counters =
        gather(
            new StoreApi.GatherQuery(
                query.cut(),
                query.epochs(),
                query.posts(),
                false,
                query.users(),
                query.restaurants()),
            source);
    return new StoreApi.Gathered(
        counters.postCounters(), bodies, counters.userCounters(), counters.restaurantCounters());
  }

  private Opened open(int shard, long cut, int epoch, Source source) {
    if (!source.owners.contains(Role.servingIn(epoch))) {
      throw new Refused(
          Refused.Reason.STALE_EPOCH, "epoch " + epoch + " is not the " + role + " store's");
    }
    Copies copies = source.copies;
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
    return new Opened(
        copies, copy, window.get(index), snapshot, window.subList(index + 1, window.size()));
  }

  private static final class Opened implements AutoCloseable {
    final Copies copies;
    final Copy copy;
    final Version version;
    final Snapshot snapshot;
    final List<Version> later;

    Opened(Copies copies, Copy copy, Version version, Snapshot snapshot, List<Version> later) {
      this.copies = copies;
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
