package feedshift.harness;

import java.util.List;
import java.util.Locale;

/** Every counter that a subject can have. All but the last two also name a type of event. */
enum Counter {
  REVIEWS,
  PHOTOS,
  CHECKINS,
  LIKES,
  UNLIKES,
  EDITS,
  DELETES,
  FOLLOWS,
  UNFOLLOWS,
  FOLLOWED,
  UNFOLLOWED;

  static final List<Counter> ALL = List.of(values());
  static final int COUNT = ALL.size();
  static final List<Counter> OF_POSTING = List.of(REVIEWS, PHOTOS, CHECKINS);
  static final List<Counter> OF_POST = List.of(LIKES, UNLIKES);

  private final String field = name().toLowerCase(Locale.ROOT);
  private final String eventType = field.substring(0, field.length() - 1);

  String field() {
    return field;
  }

  String eventType() {
    return eventType;
  }
}
