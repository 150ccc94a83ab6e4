package feedshift.harness.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Turns an answer into claims. This is the model: what feeds and counters a set of events gives.
 */
final class Claims {
  private final Ledger ledger;
  private final Read read;
  private final Presence.Known bounds;
  private final Visibility visibility;
  private final List<Claim> claims = new ArrayList<>();

  private Claims(Ledger ledger, Read read, Presence.Known bounds) {
    this.ledger = ledger;
    this.read = read;
    this.bounds = bounds;
    visibility = new Visibility(ledger, read, read.isPage || read.post != null);
  }

  static List<Claim> of(Ledger ledger, Read read, Span span, Presence.Known bounds) {
    Claims all = new Claims(ledger, read, bounds);
    read.entries.forEach(all::shown);
    if (read.isPage) {
      all.leftOut(span);
    } else if (read.fact instanceof Read.Comments(Identity post, List<JsonNode> items)) {
      all.claims.addAll(new CommentClaims(ledger, read, post).list(items, span.cursor()));
    } else if (read.post != null && read.entries.isEmpty()) {
      all.claims.add(all.visibility.gives(read.post, read.exchange.reply().status()));
    } else if (read.fact instanceof Read.Rating rating) {
      all.rated(read.owner, rating);
    } else if (read.fact instanceof Read.Follows pair) {
      all.following(pair);
    } else if (read.fact instanceof Read.Listing list) {
      all.listed(list, span.cursor());
    } else if (read.fact instanceof Read.Totals totals) {
      totals.values().keySet().forEach(key -> all.totalled(key, totals.values()));
    }
    if (read.hasCommentCounts) {
      read.entriesAndComments().forEach(all::commented);
    }
    if (read.hasLikes) {
      read.entriesAndComments().forEach(all::liked);
      read.likers.forEach((post, count) -> all.claims.add(ledger.likers(post).count(count)));
    }
    read.counters.forEach((key, values) -> all.counted(key, values.iterator().next()));
    return all.claims;
  }

  private void shown(JsonNode entry) {
    Identity post = Place.of(entry).identity();
    List<Fate> matching =
        ledger.versions(post).stream()
            .filter(version -> version.event.matches(entry) && isAskedFor(version.event))
            .toList();
    claims.add(visibility.shows(post, matching, entry.path("text").asString("")));
  }

  private boolean isAskedFor(Event post) {
    return read.isPage
        ? post.type().isPost() && read.covers(post)
        : post.type().isPostOrComment() && post.identity().equals(read.post);
  }

  /** Every post in the page's span that it does not show needs a reason. */
  private void leftOut(Span span) {
    Place top = span.cursor();
    Set<Place> shown = read.entries.stream().map(Place::of).collect(Collectors.toSet());
    Place last = read.entries.isEmpty() ? top : Place.of(read.entries.getLast());
    for (Fate post : ledger.postsBelow(top)) {
      if (!read.covers(post.event) || !bounds.maybeIn(post)) {
        continue;
      }
      if (!read.next.isEmpty() && last.isAbove(post.event.place())) {
        break;
      }
      if (!shown.contains(post.event.place()) && span.mustShow().test(post)) {
        claims.add(visibility.leavesOut(post));
      }
    }
    if (!read.next.isEmpty()) {
      List<Fate> below = ledger.postsBelow(last);
      claims.add(
          new Claim(
              Promise.FULL_PAGES,
              () -> "has a next cursor at the feed's end",
              List.of(),
              state ->
                  below.stream()
                      .filter(span.mayShow())
                      .anyMatch(post ->
                          read.covers(post.event) && visibility.maybePresent(post, state))));
    }
  }

  private void following(Read.Follows pair) {
    List<Fate> events = ledger.follows(read.owner, pair.other());
    claims.add(
        new Claim(
            Promise.RIGHT_ENTRIES,
            () -> "gives " + pair.follows(),
            events,
            state ->
                state.maybeFirstIs(
                    events,
                    event -> (event.type() == Event.Type.FOLLOW) == pair.follows(),
                    !pair.follows())));
  }

  private void liked(JsonNode entry) {
    SwitchClaims likers = ledger.likers(Place.of(entry).identity());
    claims.add(likers.count(entry.required("likers").longValue()));
    if (read.viewer >= 0) {
      claims.add(likers.has(read.viewer, entry.required("liked").booleanValue()));
    }
  }

  private void commented(JsonNode entry) {
    claims.add(
        new CommentClaims(ledger, read, Place.of(entry).identity())
            .count(entry.required("comments").longValue()));
  }

  private void listed(Read.Listing list, Place top) {
    SwitchClaims users =
        switch (list.name()) {
          case "likers" ->
              ledger.likers(new Identity(read.owner, list.post())).ofOpenAccounts(ledger);
          case "followers" -> ledger.followers(read.owner);
          case "mutes" -> ledger.mutes(read.owner).ofOpenAccounts(ledger);
          case "blocks" -> ledger.blocks(read.owner).ofOpenAccounts(ledger);
          default -> ledger.following(read.owner);
        };
    LongFunction<Screen> screens =
        user -> list.name().equals("blocks") ? Screen.NONE : ledger.screen(read, user);
    claims.addAll(users.list(list.items(), top, !read.next.isEmpty(), screens));
  }

  private void totalled(CounterKey key, Map<CounterKey, Long> totals) {
    long subject = Long.parseLong(key.subject());
    long total = totals.getOrDefault(key, -1L);
    switch (key.name()) {
      case "followers" -> claims.add(ledger.followers(subject).count(total));
      case "following" -> claims.add(ledger.following(subject).count(total));
      case "stars" -> {
        long reviews =
            totals.getOrDefault(new CounterKey(key.kind(), key.subject(), "reviews"), -1L);
        rated(subject, new Read.Rating(reviews, total));
      }
      default -> undeleted(key, total);
    }
  }

  private void undeleted(CounterKey key, long total) {
    List<Fate> posts =
        ledger.countedIn(key).stream()
            .filter(post -> visibility.maybePresent(post, bounds))
            .toList();
    List<Fate> open = posts.stream().filter(post -> visibility.maybeAbsent(post, bounds)).toList();
    long rest = total - (posts.size() - open.size());
    claims.add(
        new Claim(
            Promise.RIGHT_ENTRIES,
            () ->
                "the total of %s is %d, where %d to %d can be right"
                    .formatted(key, total, posts.size() - open.size(), posts.size()),
            open.stream()
                .flatMap(post -> visibility.deciding(post.event.identity()).stream())
                .toList(),
            state ->
                rest >= open.stream().filter(post -> !visibility.maybeAbsent(post, state)).count()
                    && rest
                        <= open.stream()
                            .filter(post -> visibility.maybePresent(post, state))
                            .count()));
  }

  /** Reviews that the bounds decide are counted once, so that the solver tries only the others. */
  private void rated(long restaurant, Read.Rating rating) {
    List<Fate> open = new ArrayList<>();
    List<Fate> certain = new ArrayList<>();
    for (Fate review :
        ledger.countedIn(new CounterKey("restaurants", Long.toString(restaurant), "reviews"))) {
      if (visibility.maybePresent(review, bounds)) {
        (visibility.maybeAbsent(review, bounds) ? open : certain).add(review);
      }
    }
    open.sort(Comparator.comparingInt(review -> review.event.rating()));
    long reviews = rating.reviews() - certain.size();
    long stars = rating.stars() - stars(certain);
    claims.add(
        new Claim(
            Promise.RIGHT_ENTRIES,
            () ->
                "gives %s, where %d reviews with %d stars are certain and %d are open"
                    .formatted(rating, certain.size(), stars(certain), open.size()),
            open.stream()
                .flatMap(review -> visibility.deciding(review.event.identity()).stream())
                .toList(),
            state -> maybeAddUp(open, reviews, stars, state)));
  }

  /** Whether so many of the reviews, which rise by rating, may be present with so many stars. */
  private boolean maybeAddUp(
      List<Fate> candidates, long reviews, long stars, Presence.Known state) {
    List<Fate> open = new ArrayList<>();
    List<Fate> present = new ArrayList<>();
    for (Fate review : candidates) {
      if (visibility.maybePresent(review, state)) {
        (visibility.maybeAbsent(review, state) ? open : present).add(review);
      }
    }
    long more = reviews - present.size();
    long rest = stars - stars(present);
    return more >= 0
        && more <= open.size()
        && rest >= stars(open.subList(0, (int) more))
        && rest <= stars(open.reversed().subList(0, (int) more));
  }

  private static long stars(List<Fate> reviews) {
    return reviews.stream().mapToLong(review -> review.event.rating()).sum();
  }

  private void counted(CounterKey key, long value) {
    List<Fate> open = new ArrayList<>();
    List<Fate> certain = new ArrayList<>();
    for (Fate fate : ledger.countedIn(key)) {
      Presence presence = bounds.of(fate);
      if (presence == Presence.OUT) {
        break; // the rest were sent later still
      }
      (presence == Presence.IN ? certain : open).add(fate);
    }
    long rest = value - certain.size();
    claims.add(
        new Claim(
            Promise.EXACTLY_ONCE,
            () ->
                "%s is %d, where %d to %d can be right%s"
                    .formatted(
                        key,
                        value,
                        certain.size(),
                        certain.size() + open.size(),
                        rest < 0 ? "; the last due is " + certain.getLast() : ""),
            open,
            state -> {
              int fewest = 0;
              int most = 0;
              for (Fate fate : open) {
                Presence presence = state.of(fate);
                fewest += presence == Presence.IN ? 1 : 0;
                most += presence == Presence.OUT ? 0 : 1;
              }
              return fewest <= rest && rest <= most;
            }));
  }

  static List<Fate> join(List<Fate> first, List<Fate> second) {
    return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).toList();
  }
}
