package feedshift.gateway.read;

import feedshift.core.api.StoreApi;
import feedshift.core.feed.BlockedRun;
import feedshift.core.feed.FeedKey;
import feedshift.runtime.Refused;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;

/**
 * Fills a stretch of a feed or a list with the items whose users are not blocked. Where too few are
 * left, it reads on in stretches that grow, so that pages stay full. The stores leave out the
 * {@link BlockedRuns} that earlier reads have found, so every try comes further than the last.
 */
final class Sieve<T> {
  /**
   * Reads the items that follow one, perhaps without those of the runs. It calls one of the two
   * consumers, once.
   */
  interface Source<T> {
    void after(
        T last,
        int limit,
        List<BlockedRun> runs,
        Consumer<List<T>> onItems,
        Consumer<Refused> onRefusal);
  }

  /**
   * A feed or a list.
   *
   * @param name any value that is equal for all of its pages
   * @param keyOf gives an item's place, as the store has it
   */
  record Listing<T>(
      Object name, Function<T, FeedKey> keyOf, ToLongFunction<FeedKey> userOf, Source<T> source) {}

  private static final int GROWTH = 4;
  private static final int LONGEST_STRETCH = 8192;

  /** A shorter stretch would not be remembered. */
  private static final int SHORTEST_IN_TURN = 2 * BlockedRuns.SHORTEST_RUN;

  /** After so many stretches a read joins the {@link LongScans}. */
  private static final int QUICK_STRETCHES = 2;

  private final Read read;
  private final BlockScreen screen;
  private final Listing<T> listing;
  private final BlockedRuns.Walk walk;
  private final int wanted;
  private final Consumer<List<T>> onKept;
  private final List<T> kept = new ArrayList<>();
  private int stretches;
  private boolean hasTurn;

  Sieve(BlockScreen screen, Listing<T> listing, int wanted, Consumer<List<T>> onKept) {
    read = screen.read;
    this.screen = screen;
    this.listing = listing;
    walk = new BlockedRuns.Walk(read.viewer, listing.name);
    this.wanted = wanted;
    this.onKept = onKept;
  }

  /** Takes the first stretch, which was read with {@code wanted} as its limit. */
  void start(List<T> items) {
    sift(items, wanted, List.of());
  }

  private void sift(List<T> items, int limit, List<BlockedRun> runs) {
    List<FeedKey> keys = items.stream().map(listing.keyOf).toList();
    long[] users = keys.stream().mapToLong(listing.userOf).toArray();
    screen.blockedAmong(
        Arrays.stream(users).distinct().toArray(),
        blocked -> {
          IntPredicate isBlocked = at -> blocked.contains(users[at]);
          for (int at = 0; at < users.length && kept.size() < wanted; at++) {
            if (!isBlocked.test(at)) {
              kept.add(items.get(at));
            }
          }
          BlockedRuns.Moment now = screen.moment();
          if (hasTurn && now != null) {
            read.reads.blockedRuns.note(walk, keys, isBlocked, runs, now);
          }
          endTurn();
          if (screen.isOver.getAsBoolean()) {
            return;
          }
          if (kept.size() == wanted || items.size() < limit) {
            read.whenAdmitted(() -> onKept.accept(kept));
          } else {
            readOn(items.getLast(), GROWTH * limit);
          }
        },
        this::fail);
  }

  private void readOn(T last, int grown) {
    boolean isQuick = ++stretches < QUICK_STRETCHES;
    int limit = Math.clamp(grown, isQuick ? 1 : SHORTEST_IN_TURN, LONGEST_STRETCH);
    Runnable ask =
        () -> {
          if (screen.isOver.getAsBoolean()) {
            endTurn();
          } else {
            List<BlockedRun> runs = runsAfter(last);
            listing.source.after(last, limit, runs, items -> sift(items, limit, runs), this::fail);
          }
        };
    if (isQuick) {
      read.detour("past_blocked_users");
      ask.run();
      return;
    }
    read.leaveSlot();
    Runnable inTurn =
        () -> {
          hasTurn = true;
          ask.run();
        };
    if (!read.reads.longScans.takeTurn(inTurn)) {
      fail(new Refused(Refused.Reason.OVERLOADED, StoreApi.TOO_MANY_LONG_READS));
    }
  }

  /** Only a read in its turn has runs passed, since that may take the store long. */
  private List<BlockedRun> runsAfter(T last) {
    BlockedRuns.Moment now = screen.moment();
    return hasTurn && now != null
        ? read.reads.blockedRuns.after(walk, listing.keyOf.apply(last), now)
        : List.of();
  }

  private void fail(Refused refusal) {
    endTurn();
    screen.onFailure.accept(refusal);
  }

  private void endTurn() {
    if (hasTurn) {
      hasTurn = false;
      read.reads.longScans.endTurn();
    }
  }
}
