package feedshift.runtime;

/**
 * Numbers that a node keeps in its machine's memory for its next process. They outlast a crash. No
 * copy of a disk has them, so a disk that is put back cannot bring one back. A reboot loses them.
 */
public interface MachineMemory {
  /** A fixed count of numbers under one name. Once those are taken, it reaches no process. */
  interface Cells {
    /** Makes no system call, and cannot fail. A crash may leave only some of the numbers set. */
    void set(long[] numbers);

    /** False if nothing has their name any more. */
    boolean areKept();
  }

  /** Keeps so many zeros under a name, or throws {@link java.io.UncheckedIOException}. */
  Cells keep(String name, int count);

  /** Removes the numbers and returns them, or none. They are never returned twice. */
  long[] take(String name);
}
