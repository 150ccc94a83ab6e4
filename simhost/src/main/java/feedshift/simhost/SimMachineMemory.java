package feedshift.simhost;

import feedshift.runtime.MachineMemory;
import java.util.HashMap;
import java.util.Map;

/** The memory of one simulated machine, until it loses power. */
final class SimMachineMemory implements MachineMemory {
  private final Map<String, long[]> byName = new HashMap<>();

  @Override
  public Cells keep(String name, int count) {
    long[] kept = new long[count];
    byName.put(name, kept);
    return numbers -> System.arraycopy(numbers, 0, kept, 0, count);
  }

  @Override
  public long[] take(String name) {
    long[] numbers = byName.remove(name);
    return numbers == null ? new long[0] : numbers.clone();
  }
}
