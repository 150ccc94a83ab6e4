package feedshift.views.feeds;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * Counts the home feed entries that a copy leaves to references, and that a replay with no limits
 * would write. One step at a time adds to it, and any thread reads the sum.
 *
 * <p>A replay writes only so many entries for one reference, however many steps have moved its
 * boundary. So the references are counted too, and the lower bound holds.
 */
public final class WithheldEntries {
  /** A sink for a feed's merges that hears how many stored entries references have replaced. */
  public interface Counter {
    void addReplaced(long entries);
  }

  private static final int MOST_AUTHORS = 1024;

  /** The authors whose followers have references. Forgetting one only makes the sum too high. */
  private final LongOpenHashSet known = new LongOpenHashSet(0);

  private final LongOpenHashSet ofThisStep = new LongOpenHashSet(0);
  private long references;
  private long unwritten;
  private volatile long unwrittenEntries;
  private volatile long mostEntries;

  /** What the entries would take, with so many that were stored until references replaced them. */
  public long bytes(long replaced) {
    return FeedAdvance.STORED_ENTRY_BYTES * Math.min(unwrittenEntries + replaced, mostEntries);
  }

  /** Counts an author's posts that one follower does not get. */
  void add(long author, long posts, boolean isNewFollower) {
    unwritten += posts;
    references += isNewFollower || !known.contains(author) ? 1 : 0;
    if (!isNewFollower && ofThisStep.size() < MOST_AUTHORS) {
      ofThisStep.add(author);
    }
  }

  void endStep(int mostPerAuthor) {
    if (known.size() > MOST_AUTHORS) {
      known.clear();
    }
    known.addAll(ofThisStep);
    ofThisStep.clear();
    unwrittenEntries = unwritten;
    mostEntries = references * mostPerAuthor;
  }
}
