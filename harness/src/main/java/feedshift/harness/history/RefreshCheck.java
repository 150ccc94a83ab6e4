package feedshift.harness.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The rule for a chain of refreshes: it shows, once, every post that enters the feed within two
 * minutes of its time, and every post above all that it has shown.
 */
final class RefreshCheck {
  private static final long TIMELY_MILLIS = 120_000;

  /** A feed may repeat entries if it has so many, dated ahead or in the last three minutes. */
  private static final int BUSY_POSTS = 1000;

  private static final long BUSY_MILLIS = 180_000;
  private static final long MILLI = Exchange.SECOND / 1000;

  private final Ledger ledger;
  private final CatchUps catchUps;
  private final Scoreboard score;
  private final Map<Long, Chain> chains = new HashMap<>();

  RefreshCheck(Ledger ledger, CatchUps catchUps, Scoreboard score) {
    this.ledger = ledger;
    this.catchUps = catchUps;
    this.score = score;
  }

  /** Reports repeats, and has the rest of the read checked against its span. */
  void check(Read read, Place cursor, Consumer<Span> checkState) {
    Call.Chain tag = read.exchange.call().chain();
    Chain chain = tag == null ? null : chains.remove(tag.id());
    if (read.newerThan.isEmpty()) {
      checkState.accept(new Span(cursor, _ -> true, _ -> true));
      if (tag != null) {
        chains.put(tag.id(), new Chain(read));
      }
    } else if (tag != null && chain != null && chain.goesOnWith(read)) {
      chain.check(read, cursor, tag.keptAtMillis(), checkState);
      chains.put(tag.id(), chain);
    } else {
      // An answer of the chain was lost with its data center, so what it has shown is unknown.
      checkState.accept(new Span(cursor, _ -> true, _ -> false));
    }
  }

  /**
   * Whether a 410 is due. A refresh's first page may get one if its feed outgrew a {@code top}
   * while a data center was behind, and a later page if the reader may have unfollowed, muted or
   * blocked someone, or been blocked, or a takedown may have come, since the first.
   */
  boolean mayBeToldToReload(Exchange refusal) {
    Call call = refusal.call();
    Call.Chain tag = call.chain();
    Chain chain = tag == null ? null : chains.remove(tag.id());
    if (tag == null) {
      return false;
    }
    if (!call.path().contains("cursor=")) {
      return mayHaveOutgrownItsTop(Read.refused(refusal), tag.keptAtMillis());
    }
    if (chain == null) {
      return true; // one of its answers was lost
    }
    Exchange first = chain.first.exchange;
    // If a loss has voided the real first page, that was a later one, in either data center.
    boolean isFirstKnown = !chain.cursor.isEmpty() && call.path().contains(chain.cursor);
    Predicate<Fate> mayBeBetween =
        fate ->
            fate.firstOffered() <= refusal.end()
                && (isFirstKnown
                        ? fate.visible(first.dc())
                        : Math.max(fate.visible(0), fate.visible(1)))
                    >= first.start();
    return World.USERS.stream().flatMap(user -> removals(chain.origin, user)).anyMatch(mayBeBetween)
        || (ledger.hides().anyMatch(mayBeBetween) && mayLackAnEntry(chain, mayBeBetween));
  }

  /**
   * A page knows that some post was hidden, but not which. So it asks for a reload if one of its
   * own has gone for any reason. It cannot rule that out if its feed is too busy.
   */
  private boolean mayLackAnEntry(Chain chain, Predicate<Fate> mayBeBetween) {
    Read page = chain.origin;
    return chain.wasBusy
        || ledger.postsBelow(Place.TOP).stream()
            .filter(post -> page.covers(post.event))
            .filter(post -> !needsFollow(page, post) || !follows(page, post).isEmpty())
            .flatMap(this::endsOf)
            .anyMatch(mayBeBetween)
        || (page.isHome && ledger.closes(page.owner).stream().anyMatch(mayBeBetween));
  }

  /**
   * The events that take a post out of every feed: its hides, deletes and rivals, and its author's
   * closes.
   */
  private Stream<Fate> endsOf(Fate post) {
    Identity identity = post.event.identity();
    return Stream.of(
            ledger.takedowns(identity), ledger.deletes(identity), ledger.versions(identity))
        .flatMap(List::stream)
        .filter(other -> other != post && other.event.type() != Event.Type.UNHIDE);
  }

  /** The events that take a user's posts out of a page's feed. */
  private Stream<Fate> removals(Read page, long user) {
    return Stream.concat(
        ledger.follows(page.owner, user).stream()
            .filter(fate -> page.isHome && fate.event.type() == Event.Type.UNFOLLOW),
        ledger.screen(page, user).events().stream().filter(fate -> fate.event.type().isOn()));
  }

  /**
   * Time behind does not count toward the recent span, and a refilled side has been behind for
   * ever.
   */
  private boolean mayHaveOutgrownItsTop(Read refresh, long keptAtMillis) {
    long now = refresh.exchange.end();
    long usualSpan = BUSY_MILLIS * MILLI;
    long span = usualSpan;
    for (Fault fault : catchUps.lastToEndFirst()) {
      long caughtUp = catchUps.endAfter(fault);
      if (fault.start() < now && caughtUp >= now - span) {
        span +=
            fault.reach() == Fault.Reach.LOSS
                ? keptAtMillis * MILLI
                : Math.min(now, caughtUp) - fault.start();
      }
    }
    return !refresh.newerThan.isEmpty()
        && span > usualSpan
        && isBusy(refresh, keptAtMillis - span / MILLI);
  }

  /** Whether a feed may have more posts since a time than a {@code top} can mark. */
  private boolean isBusy(Read page, long sinceMillis) {
    return ledger.postsBelow(Place.TOP).stream()
            .takeWhile(post -> post.event.time() >= sinceMillis)
            .filter(post -> post.firstOffered() <= page.exchange.end() && page.covers(post.event))
            .filter(post -> !needsFollow(page, post) || !follows(page, post).isEmpty())
            .count()
        >= BUSY_POSTS;
  }

  private static boolean needsFollow(Read page, Fate post) {
    return page.isHome && post.event.actor() != page.owner;
  }

  private List<Fate> follows(Read page, Fate post) {
    return needsFollow(page, post) ? ledger.follows(page.owner, post.event.actor()) : List.of();
  }

  private final class Chain {
    /** The ordinary page that began the chain. */
    private final Read origin;

    private final Set<Place> shown = new HashSet<>();

    /** The first page of the refresh that is under way, or else of the last one. */
    private Read first;

    private String top = "";
    private String cursor = "";

    /** The highest place that was shown before the refresh that is under way. */
    private Place highest = Place.BOTTOM;

    private long keptAtMillis;
    private long lastLaterPageEnd = Long.MIN_VALUE;
    private boolean wasBusy;

    Chain(Read origin) {
      this.origin = origin;
      first = origin;
      origin.entries.forEach(entry -> shown.add(Place.of(entry)));
      endRefresh();
    }

    boolean goesOnWith(Read page) {
      return page.newerThan.equals(top) && page.cursor.equals(cursor);
    }

    void check(Read page, Place below, long keptAt, Consumer<Span> checkState) {
      boolean isFirst = page.cursor.isEmpty();
      first = isFirst ? page : first;
      keptAtMillis = Math.max(keptAtMillis, keptAt);
      wasBusy = wasBusy || isBusy(page, keptAt - BUSY_MILLIS);
      checkState.accept(
          new Span(
              below,
              post -> wasBusy || !shown.contains(post.event.place()),
              post -> isOwed(post) && (isFirst || wasInFirstPagesState(post, page))));
      for (Place place : page.entries.stream().map(Place::of).toList()) {
        if (!shown.add(place) && !wasBusy) {
          score.broken(Promise.RIGHT_ENTRIES, page.exchange, "a refresh repeats " + place);
        }
      }
      lastLaterPageEnd = isFirst ? lastLaterPageEnd : page.exchange.end();
      cursor = page.next;
      if (cursor.isEmpty()) {
        endRefresh();
      }
    }

    private void endRefresh() {
      top = first.top.isEmpty() ? top : first.top;
      if (!first.entries.isEmpty()) {
        Place start = Place.of(first.entries.getFirst());
        highest = start.isAbove(highest) ? start : highest;
      }
    }

    private boolean isOwed(Fate post) {
      Place place = post.event.place();
      return !shown.contains(place)
          && (place.isAbove(highest)
              || (place.time() >= keptAtMillis - TIMELY_MILLIS
                  && cameAfterOrigin(post)
                  && !mayHaveLeftInMidRefresh(post)));
    }

    /** What the feed had below the chain's first page is not new. */
    private boolean cameAfterOrigin(Fate post) {
      long end = origin.exchange.end();
      return origin.next.isEmpty()
          || post.event.place().isAbove(Place.of(origin.entries.getLast()))
          || ledger.versions(post.event.identity()).stream()
              .allMatch(version -> version.firstOffered() > end)
          || (needsFollow(origin, post)
              && follows(origin, post).stream()
                  .filter(fate -> fate.event.type() != Event.Type.CLOSE)
                  .allMatch(follow -> follow.firstOffered() > end));
    }

    private boolean mayHaveLeftInMidRefresh(Fate post) {
      Identity identity = post.event.identity();
      return post.firstOffered() <= lastLaterPageEnd
          && Stream.of(ledger.deletes(identity), ledger.versions(identity))
              .flatMap(List::stream)
              .filter(other -> other != post)
              .anyMatch(other -> other.firstOffered() <= lastLaterPageEnd);
    }

    /** A post that arrives between two pages may wait for the next refresh. */
    private boolean wasInFirstPagesState(Fate post, Read page) {
      return Stream.of(
              ledger.versions(post.event.identity()),
              ledger.takedowns(post.event.identity()),
              follows(origin, post),
              ledger.screen(origin, post.event.actor()).events())
          .flatMap(List::stream)
          .allMatch(fate ->
              fate.firstOffered() > page.exchange.end()
                  || fate.visible(first.exchange.dc()) < first.exchange.start());
    }
  }
}
