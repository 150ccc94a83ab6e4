package feedshift.runtime;

/** A large answer that may have time, and so need not leave in one burst. */
public interface Bulk {
  /** Whether this node should send it in slices, between which its other answers pass. */
  boolean isSlicedBy(int node);
}
