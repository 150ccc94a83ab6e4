package feedshift.harness.history;

import java.util.Comparator;
import tools.jackson.databind.JsonNode;

/** A place in a feed's order. The greater comes first in the feed. */
record Place(long time, long id, long author) implements Comparable<Place> {
  static final Place TOP = new Place(Long.MAX_VALUE, 0, 0);
  static final Place BOTTOM = new Place(Long.MIN_VALUE, 0, 0);

  private static final Comparator<Place> ORDER =
      Comparator.comparingLong(Place::time)
          .thenComparingLong(Place::id)
          .thenComparingLong(Place::author);

  static Place of(JsonNode entry) {
    return new Place(
        entry.required("time").longValue(),
        Long.parseLong(entry.required("id").stringValue()),
        Long.parseLong(entry.required("author").stringValue()));
  }

  Identity identity() {
    return new Identity(author, id);
  }

  boolean isAbove(Place other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Place other) {
    return ORDER.compare(this, other);
  }
}
