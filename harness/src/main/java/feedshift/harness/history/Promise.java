package feedshift.harness.history;

import java.util.Locale;

/** What the system promises its clients. docs/guarantees.md has each in full. */
public enum Promise {
  NEVER_LOST,
  EXACTLY_ONCE,
  ONE_IDENTITY,
  FEED_ORDER,
  RIGHT_ENTRIES,
  FULL_PAGES,
  OWN_WRITES,
  NEVER_BACKWARD,
  ONE_SNAPSHOT,
  NEVER_REORDERED,
  FRESH_AT_HOME,
  FRESH_ABROAD,
  SESSION,
  FENCED_EPOCHS,
  WRITES_TAKEN,
  READS_SERVED,
  WHOLE_EXPORTS,
  WELL_FORMED,
  SAME_IN_THE_END;

  public String title() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
