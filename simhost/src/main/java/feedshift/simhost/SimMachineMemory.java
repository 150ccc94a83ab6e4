package feedshift.simhost;

import feedshift.runtime.MachineMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/** The memory of one simulated machine, until it loses power. */
public final class SimMachineMemory implements MachineMemory {
  private final Map<String, long[]> byName = new HashMap<>();
  private boolean isFull;

  @Override
  public Cells keep(String name, int count) {
    if (isFull) {
      throw new UncheckedIOException(new IOException("No space left on device"));
    }
    long[] kept = new long[count];
    byName.put(name, kept);
    return new Cells() {
      @Override
      public void set(long[] numbers) {
        System.arraycopy(numbers, 0, kept, 0, count);
      }

      @Override
      public boolean areKept() {
        return byName.containsKey(name);
      }
    };
  }

  @Override
  public long[] take(String name) {
    long[] numbers = byName.remove(name);
    return numbers == null ? new long[0] : numbers.clone();
  }

  public void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  /** What a snapshot of the machine would hold, or a computer that the node leaves. */
  public SimMachineMemory copy() {
    SimMachineMemory copy = new SimMachineMemory();
    copy.restore(this);
    return copy;
  }

  public void restore(SimMachineMemory copy) {
    byName.clear();
    copy.byName.forEach((name, numbers) -> byName.put(name, numbers.clone()));
  }
}
