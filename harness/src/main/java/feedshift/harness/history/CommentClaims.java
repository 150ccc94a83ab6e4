package feedshift.harness.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** The model of the comments on one post, in one answer. */
record CommentClaims(Ledger ledger, Read read, Identity post) {
  /** Of rivals, at most one counts. */
  Claim count(long count) {
    Visibility anyone = new Visibility(ledger, read, false);
    return new Claim(
        Promise.RIGHT_ENTRIES,
        () -> "counts %d comments on %s".formatted(count, post),
        ledger.commentsOn(post).stream()
            .flatMap(comment -> anyone.deciding(comment.event.identity()).stream())
            .toList(),
        state ->
            count >= identities(comment -> !anyone.maybeAbsent(comment, state))
                && count <= identities(comment -> anyone.maybePresent(comment, state)));
  }

  private long identities(Predicate<Fate> isCounted) {
    return ledger.commentsOn(post).stream()
        .filter(isCounted)
        .map(comment -> comment.event.identity())
        .distinct()
        .count();
  }

  /** Takes a page's items, which lie below {@code top}. */
  List<Claim> list(List<JsonNode> items, Place top) {
    Visibility viewers = new Visibility(ledger, read, true);
    List<Claim> claims = new ArrayList<>(List.of(viewers.gives(post, 200)));
    for (JsonNode item : items) {
      Place place = Place.of(item);
      List<Fate> matching =
          ledger.commentsOn(post).stream()
              .filter(fate -> fate.event.place().equals(place))
              .toList();
      claims.add(viewers.shows(place.identity(), matching, item.required("text").stringValue()));
    }
    List<Place> shown = items.stream().map(Place::of).toList();
    Place last = shown.isEmpty() ? top : shown.getLast();
    boolean hasNext = !read.next.isEmpty();
    List<Fate> below = new ArrayList<>();
    for (Fate comment : ledger.commentsOn(post)) {
      Place place = comment.event.place();
      if (hasNext && last.isAbove(place)) {
        below.add(comment);
      } else if (top.isAbove(place) && !shown.contains(place)) {
        claims.add(viewers.leavesOut(comment));
      }
    }
    if (hasNext) {
      claims.add(
          new Claim(
              Promise.FULL_PAGES,
              () -> "has a next cursor at the list's end",
              List.of(),
              state -> below.stream().anyMatch(comment -> viewers.maybePresent(comment, state))));
    }
    return claims;
  }
}
