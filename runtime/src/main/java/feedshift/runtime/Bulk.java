package feedshift.runtime;

/**
 * An answer that may be large, and may have time, so that it need not leave in one burst. Its
 * arrays are sent without a copy, so they must not change afterwards.
 */
public interface Bulk {
  /** About the size of its arrays. */
  long bytes();

  /** Whether this node should send it in slices, between which its other answers pass. */
  boolean isSlicedBy(int node);
}
