package feedshift.simhost;

import feedshift.runtime.MachineMemory;
import java.util.HashMap;
import java.util.Map;

/** The memory of one simulated machine, until it loses power. */
final class SimMachineMemory implements MachineMemory {
  private final Map<String, long[]> byName = new HashMap<>();

  @Override
  public void leave(String name, long[] numbers) {
    byName.put(name, numbers.clone());
  }

  @Override
  public long[] take(String name) {
    long[] numbers = byName.remove(name);
    return numbers == null ? new long[0] : numbers;
  }
}
