package feedshift.consensus.segment;

/** Changes entries in place, in ways that keep each one's length and CRC-32C. */
@FunctionalInterface
public interface EntryEditor {
  /** Returns whether it has changed the entry. */
  boolean edit(long index, byte[] bytes, int offset, int length);

  /** Is told of the bytes that are read and written for it, and may rest to pace them. */
  default void spent(long bytes) {}
}
