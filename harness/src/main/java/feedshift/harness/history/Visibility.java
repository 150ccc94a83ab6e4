package feedshift.harness.history;

import java.util.List;
import java.util.stream.Stream;

/**
 * The model of whether one answer shows a post or a comment.
 *
 * @param isScreened whether the viewer's follows, mutes and blocks apply. They leave counts,
 *     ratings and totals as they are
 */
record Visibility(Ledger ledger, Read read, boolean isScreened) {
  /** Which of two rivals wins is the system's choice, but a post always wins over a comment. */
  boolean maybePresent(Fate version, Presence.Known state) {
    Identity post = version.event.identity();
    Fate winner = ledger.winner(post);
    return state.maybeIn(version)
        && (winner == null || winner == version || state.maybeOut(winner))
        && ledger.versions(post).stream()
            .allMatch(rival -> !alwaysBeats(rival, version) || state.maybeOut(rival))
        && state.maybeAllOut(ledger.deletes(post))
        && takedown(post).mayPass(state)
        && screen(post).mayPass(state)
        && (!needsFollow(post)
            || state.maybeFirstIs(follows(post), event -> event.type().isOn(), false));
  }

  boolean maybeAbsent(Fate version, Presence.Known state) {
    Identity post = version.event.identity();
    return state.maybeOut(version)
        || state.maybeAnyIn(ledger.deletes(post))
        || takedown(post).mayOmit(state)
        || screen(post).mayOmit(state)
        || (needsFollow(post)
            && state.maybeFirstIs(follows(post), event -> !event.type().isOn(), true))
        || (ledger.winner(post) != version
            && ledger.versions(post).stream()
                .anyMatch(rival ->
                    rival != version && !alwaysBeats(version, rival) && state.maybeIn(rival)));
  }

  private static boolean alwaysBeats(Fate one, Fate other) {
    return one.event.type().isPost() && other.event.type() == Event.Type.COMMENT;
  }

  /** That the answer has one of some versions, with this text. */
  Claim shows(Identity post, List<Fate> matching, String text) {
    List<Fate> edits = ledger.edits(post);
    return new Claim(
        Promise.RIGHT_ENTRIES,
        () -> "shows post %s with text \"%s\"".formatted(post, text),
        Claims.join(deciding(post), edits),
        state ->
            matching.stream()
                .anyMatch(version ->
                    maybePresent(version, state)
                        && state.maybeFirstIs(
                            edits,
                            edit -> edit.text().equals(text),
                            version.event.text().equals(text))));
  }

  Claim leavesOut(Fate version) {
    return new Claim(
        Promise.RIGHT_ENTRIES,
        () -> "leaves out post " + version.event.identity(),
        deciding(version.event.identity()),
        state -> maybeAbsent(version, state));
  }

  /** That a read of a post, or of its comments, gets this status. */
  Claim gives(Identity post, int status) {
    List<Fate> versions =
        ledger.versions(post).stream().filter(fate -> fate.event.type().isPostOrComment()).toList();
    List<Fate> deletes = ledger.deletes(post);
    return new Claim(
        Promise.RIGHT_ENTRIES,
        () -> "gives " + status,
        deciding(post),
        state ->
            status == 404
                ? state.maybeAllOut(versions) || screen(post).mayOmit(state)
                : screen(post).mayPass(state)
                    && state.maybeAnyIn(versions)
                    && switch (status) {
                      case 410 -> state.maybeAnyIn(deletes);
                      case 451 -> state.maybeAllOut(deletes) && takedown(post).mayOmit(state);
                      default -> state.maybeAllOut(deletes) && takedown(post).mayPass(state);
                    });
  }

  /** The events that decide whether the answer holds a post. */
  List<Fate> deciding(Identity post) {
    return Stream.of(
            ledger.versions(post),
            ledger.deletes(post),
            ledger.takedowns(post),
            follows(post),
            screen(post).events())
        .reduce(List.of(), Claims::join);
  }

  private Screen takedown(Identity post) {
    List<Fate> events = ledger.takedowns(post);
    return events.isEmpty() ? Screen.NONE : new Screen(List.of(events));
  }

  private Screen screen(Identity post) {
    return isScreened ? ledger.screen(read, post.actor()) : Screen.NONE;
  }

  private boolean needsFollow(Identity post) {
    return isScreened && read.isHome && post.actor() != read.owner;
  }

  private List<Fate> follows(Identity post) {
    return needsFollow(post) ? ledger.follows(read.owner, post.actor()) : List.of();
  }
}
