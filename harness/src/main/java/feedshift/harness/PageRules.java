package feedshift.harness;

import java.util.List;

/** What must hold of any page, whatever was being written when it was read. */
final class PageRules {
  private PageRules() {}

  /** Checks that the page is full, and falls strictly from the place where its cursor stood. */
  static void checkShape(Page page, int limit, Page.Place cursor) {
    int size = page.entries().size();
    if (size > limit || (size < limit && page.next() != null)) {
      throw new WrongAnswer(
          "full page", size + " entries for a limit of " + limit + ", next " + page.next());
    }
    Page.Place above = cursor;
    for (Page.Entry entry : page.entries()) {
      Page.Place place = entry.place();
      if (!above.isAbove(place)) {
        throw new WrongAnswer(
            above.equals(place) ? "duplicate" : "order", place + " comes after " + above);
      }
      above = place;
    }
  }

  /** Whether a post is on a first page, or else a full page of newer ones hides it. */
  static boolean showsOrHides(Page page, Page.Place post) {
    List<Page.Entry> entries = page.entries();
    boolean hidden = page.next() != null && entries.getLast().place().isAbove(post);
    return hidden || entries.stream().anyMatch(entry -> entry.place().equals(post));
  }

  static void checkOwnPost(Page page, Page.Place post) {
    if (!showsOrHides(page, post)) {
      throw new WrongAnswer("own write", "the reader's acknowledged post " + post + " is missing");
    }
  }

  /** Checks the parts of an entry that no later event can change. It needs the entry's strings. */
  static void checkAsPosted(Page.Entry entry, Workload workload) {
    int post = workload.postWithId(entry.id);
    if (post < 0) {
      throw new WrongAnswer("entry", "nobody posted " + entry.place());
    }
    Counter type = workload.counter(Kind.POST, post);
    checkField(entry, "author", entry.author, workload.userId(workload.actor(Kind.POST, post)));
    checkField(entry, "time", entry.time, workload.time(Kind.POST, post));
    checkField(entry, "type", entry.type, type.eventType());
    checkField(
        entry,
        "restaurant",
        entry.restaurant,
        workload.restaurantId(workload.subject(Kind.POST, post)));
    checkField(
        entry,
        "rating",
        entry.rating,
        type == Counter.REVIEWS ? workload.rating(post) : Page.ABSENT);
    checkField(
        entry, "url", entry.url, type == Counter.PHOTOS ? EventWriter.PHOTO_URL + entry.id : "");
  }

  static <T> void checkField(Page.Entry entry, String field, T found, T right) {
    if (!found.equals(right)) {
      throw new WrongAnswer(
          "entry", entry.place() + " has " + field + " '" + found + "', not '" + right + "'");
    }
  }
}
