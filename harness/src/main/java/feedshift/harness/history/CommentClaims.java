package feedshift.harness.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The model of one post's comments. */
record CommentClaims(Ledger ledger, Identity post) {
  Claim count(long count) {
    List<Fate> comments = ledger.commentsOn(post);
    return new Claim(
        Promise.RIGHT_ENTRIES,
        () -> "counts %d comments on %s".formatted(count, post),
        comments.stream().flatMap(comment -> deciding(comment.event.identity()).stream()).toList(),
        state ->
            count >= identities(comment -> !maybeAbsent(comment, state))
                && count <= identities(comment -> maybePresent(comment, state)));
  }

  private long identities(Predicate<Fate> isCounted) {
    return ledger.commentsOn(post).stream()
        .filter(isCounted)
        .map(comment -> comment.event.identity())
        .distinct()
        .count();
  }

  /** Takes a page's items, which lie below {@code top}. */
  List<Claim> list(List<JsonNode> items, Place top, boolean hasNext) {
    List<Claim> claims = new ArrayList<>(List.of(postIsShown()));
    items.forEach(item -> claims.add(shown(item)));
    List<Place> shown = items.stream().map(Place::of).toList();
    Place last = shown.isEmpty() ? top : shown.getLast();
    List<Fate> below = new ArrayList<>();
    for (Fate comment : ledger.commentsOn(post)) {
      Place place = comment.event.place();
      if (hasNext && last.isAbove(place)) {
        below.add(comment);
      } else if (top.isAbove(place) && !shown.contains(place)) {
        claims.add(
            new Claim(
                Promise.RIGHT_ENTRIES,
                () -> "leaves out comment " + place.identity(),
                deciding(place.identity()),
                state -> maybeAbsent(comment, state)));
      }
    }
    if (hasNext) {
      claims.add(
          new Claim(
              Promise.FULL_PAGES,
              () -> "has a next cursor at the list's end",
              List.of(),
              state -> below.stream().anyMatch(comment -> maybePresent(comment, state))));
    }
    return claims;
  }

  private Claim postIsShown() {
    return new Claim(
        Promise.RIGHT_ENTRIES,
        () -> "lists the comments on " + post,
        deciding(post),
        state -> state.maybeAnyIn(posts(post)) && state.maybeAllOut(ledger.deletes(post)));
  }

  private Claim shown(JsonNode item) {
    Place place = Place.of(item);
    String text = item.required("text").stringValue();
    List<Fate> edits = ledger.edits(place.identity());
    List<Fate> matching =
        ledger.commentsOn(post).stream().filter(fate -> fate.event.place().equals(place)).toList();
    return new Claim(
        Promise.RIGHT_ENTRIES,
        () -> "shows comment %s with text %s".formatted(place.identity(), item.path("text")),
        Stream.concat(deciding(place.identity()).stream(), edits.stream()).toList(),
        state ->
            matching.stream()
                .anyMatch(version ->
                    maybePresent(version, state)
                        && state.maybeFirstIs(
                            edits,
                            edit -> edit.text().equals(text),
                            version.event.text().equals(text))));
  }

  /** Which of two rival comments wins is the system's choice, but a rival post always does. */
  private boolean maybePresent(Fate comment, Presence.Known state) {
    Identity identity = comment.event.identity();
    Fate winner = ledger.winner(identity);
    return state.maybeIn(comment)
        && (winner == null || winner == comment || state.maybeOut(winner))
        && state.maybeAllOut(posts(identity))
        && state.maybeAllOut(ledger.deletes(identity));
  }

  private boolean maybeAbsent(Fate comment, Presence.Known state) {
    Identity identity = comment.event.identity();
    return state.maybeOut(comment)
        || state.maybeAnyIn(ledger.deletes(identity))
        || (ledger.winner(identity) != comment
            && ledger.versions(identity).stream()
                .anyMatch(rival -> rival != comment && state.maybeIn(rival)));
  }

  private List<Fate> posts(Identity identity) {
    return ledger.versions(identity).stream().filter(fate -> fate.event.type().isPost()).toList();
  }

  private List<Fate> deciding(Identity identity) {
    return Stream.concat(ledger.versions(identity).stream(), ledger.deletes(identity).stream())
        .toList();
  }
}
