package feedshift.runtime;

/**
 * Numbers that a node leaves in its machine's memory for its next process. No copy of a disk has
 * them, so a disk that is put back cannot bring one back. A reboot loses them all.
 */
public interface MachineMemory {
  /** Leaves numbers under a name, or throws {@link java.io.UncheckedIOException}. */
  void leave(String name, long[] numbers);

  /** Removes the numbers and returns them, or none. They are never returned twice. */
  long[] take(String name);
}
