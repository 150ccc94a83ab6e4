package feedshift.store.copies;

import feedshift.core.api.Cut;

/** The work that is taking some copies to a later cut. */
public interface Step {
  Cut target();

  /** How many of the log's events its work so far is worth. */
  double progressEvents();

  void cancel();
}
