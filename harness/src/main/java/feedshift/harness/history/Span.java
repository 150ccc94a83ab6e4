package feedshift.harness.history;

import java.util.function.Predicate;

/**
 * The part of a feed that a page is taken from: what lies below the cursor. Of the posts that the
 * feed holds there, a refresh may show only some, and has to show only some.
 */
record Span(Place cursor, Predicate<Fate> mayShow, Predicate<Fate> mustShow) {}
