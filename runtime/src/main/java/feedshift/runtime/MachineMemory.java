package feedshift.runtime;

/**
 * Numbers that a node leaves in its machine's memory for its next process. No copy of a disk has
 * them, so a disk that is put back cannot bring one back. A reboot loses them all.
 */
public interface MachineMemory {
  /** Leaves a number under a name, or throws {@link java.io.UncheckedIOException}. */
  void leave(String name, long number);

  /** Removes the number and returns it, or 0 if there is none. No number is returned twice. */
  long take(String name);
}
