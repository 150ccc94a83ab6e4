package feedshift.harness.history;

/** The part of a feed that a page is taken from. It excludes both places. */
record Span(Place cursor, Place newerThan) {}
