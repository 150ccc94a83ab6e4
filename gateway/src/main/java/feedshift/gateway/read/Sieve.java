package feedshift.gateway.read;

import feedshift.core.api.StoreApi;
import feedshift.runtime.Refused;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Fills a stretch of a feed or a list with the items whose users are not blocked. Where too few are
 * left, it reads on in stretches that grow, so that pages stay full.
 */
final class Sieve<T> {
  /** Reads the items that follow one. It calls one of the two consumers, once. */
  interface Source<T> {
    void after(T last, int limit, Consumer<List<T>> onItems, Consumer<Refused> onRefusal);
  }

  private static final int GROWTH = 4;
  private static final int LONGEST_STRETCH = 2048;

  /** After so many stretches a read joins the {@link LongScans}. */
  private static final int QUICK_STRETCHES = 2;

  private final Read read;
  private final BlockScreen screen;
  private final ToLongFunction<T> userOf;
  private final Source<T> source;
  private final int wanted;
  private final Consumer<List<T>> onKept;
  private final List<T> kept = new ArrayList<>();
  private int stretches;
  private boolean hasTurn;

  Sieve(
      BlockScreen screen,
      ToLongFunction<T> userOf,
      Source<T> source,
      int wanted,
      Consumer<List<T>> onKept) {
    read = screen.read;
    this.screen = screen;
    this.userOf = userOf;
    this.source = source;
    this.wanted = wanted;
    this.onKept = onKept;
  }

  /** Takes the first stretch, which was read with {@code wanted} as its limit. */
  void start(List<T> items) {
    sift(items, wanted);
  }

  private void sift(List<T> items, int limit) {
    screen.blockedAmong(
        items.stream().mapToLong(userOf).distinct().toArray(),
        blocked -> {
          items.stream()
              .filter(item -> !blocked.contains(userOf.applyAsLong(item)))
              .limit(wanted - kept.size())
              .forEachOrdered(kept::add);
          endTurn();
          if (screen.isOver.getAsBoolean()) {
            return;
          }
          if (kept.size() == wanted || items.size() < limit) {
            read.whenAdmitted(() -> onKept.accept(kept));
          } else {
            readOn(items.getLast(), Math.min(GROWTH * limit, LONGEST_STRETCH));
          }
        },
        this::fail);
  }

  private void readOn(T last, int limit) {
    Runnable ask =
        () -> {
          if (screen.isOver.getAsBoolean()) {
            endTurn();
          } else {
            source.after(last, limit, items -> sift(items, limit), this::fail);
          }
        };
    if (++stretches < QUICK_STRETCHES) {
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
