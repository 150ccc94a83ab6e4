package feedshift.harness;

import java.util.Arrays;
import java.util.function.LongPredicate;

/** What a first page must show of the write that its reader has just had acknowledged. */
final class OwnWrites {
  private static final int NO_POST = -1;

  /** Looking back this many posts for each active user finds one for most of them. */
  private static final int POSTS_SEARCHED_PER_USER = 4;

  private final Workload workload;

  /** For each active user, a late post of the history that is never deleted. */
  private final int[] knownPost;

  OwnWrites(Workload workload, boolean checksFollows) {
    this.workload = workload;
    knownPost = new int[checksFollows ? workload.scale().actives() : 0];
    Arrays.fill(knownPost, NO_POST);
    int end = (int) workload.inHistory(Kind.POST);
    for (int post = end - POSTS_SEARCHED_PER_USER * knownPost.length; post < end; post++) {
      if (Workload.isPermanent(post)) {
        knownPost[workload.actor(Kind.POST, post)] = post;
      }
    }
  }

  /**
   * Checks a page that was read with its strings, if the write is an edit.
   *
   * @param reached a position that the reader's data center had not yet sent when the page came
   */
  void check(Page page, Kind kind, long number, long reached) {
    if (kind == Kind.POST) {
      PageRules.checkOwnPost(page, workload.placeOf((int) number));
      return;
    }
    int subject = workload.subject(kind, number);
    boolean right =
        switch (kind) {
          case DELETE -> page.entries().stream().noneMatch(entry -> isPost(entry, subject));
          case EDIT ->
              page.entries().stream()
                  .filter(entry -> isPost(entry, subject))
                  .allMatch(entry -> showsEdit(entry, number, reached));
          case FOLLOW ->
              showsPostsOf(page, subject) || isOverruled(kind, number, Kind.UNFOLLOW, reached);
          case UNFOLLOW ->
              page.entries().stream().noneMatch(entry -> entry.author == workload.userId(subject))
                  || isOverruled(kind, number, Kind.FOLLOW, reached);
          default -> throw new IllegalArgumentException("a page does not show a " + kind);
        };
    if (!right) {
      throw new WrongAnswer(
          "own write",
          "the page ignores the reader's acknowledged %s %d"
              .formatted(
                  workload.counter(kind, number).eventType(), workload.eventId(kind, number)));
    }
  }

  private boolean isPost(Page.Entry entry, int post) {
    return entry.id == workload.eventId(Kind.POST, post);
  }

  private boolean showsPostsOf(Page page, int author) {
    return author >= knownPost.length
        || knownPost[author] == NO_POST
        || PageRules.showsOrHides(page, workload.placeOf(knownPost[author]));
  }

  private boolean showsEdit(Page.Entry entry, long edit, long reached) {
    LongPredicate isShown =
        other ->
            isPost(entry, workload.subject(Kind.EDIT, other))
                && entry.text.equals(workload.text(Kind.EDIT, other));
    return isShown.test(edit) || anyLater(Kind.EDIT, edit, Kind.EDIT, reached, isShown);
  }

  private boolean isOverruled(Kind kind, long number, Kind opposite, long reached) {
    return anyLater(
        kind,
        number,
        opposite,
        reached,
        other ->
            workload.actor(opposite, other) == workload.actor(kind, number)
                && workload.subject(opposite, other) == workload.subject(kind, number));
  }

  /** Searches the events of the same home that may have been sent, and that outrank the write. */
  private boolean anyLater(
      Kind kind, long number, Kind rivalKind, long reached, LongPredicate matches) {
    long time = workload.time(kind, number);
    long newest = workload.countBefore(rivalKind, reached + Mix.LIVE.length()) - 2 + number % 2;
    for (long other = newest;
        other >= 0 && workload.dueTime(rivalKind, other) >= time;
        other -= 2) {
      if (!workload.isLater(kind, number, rivalKind, other) && matches.test(other)) {
        return true;
      }
    }
    return false;
  }
}
