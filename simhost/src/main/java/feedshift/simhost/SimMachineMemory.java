package feedshift.simhost;

import feedshift.runtime.MachineMemory;
import java.util.HashMap;
import java.util.Map;

/** The memory of one simulated machine, until it loses power. */
final class SimMachineMemory implements MachineMemory {
  private final Map<String, Long> numbers = new HashMap<>();

  @Override
  public void leave(String name, long number) {
    numbers.put(name, number);
  }

  @Override
  public long take(String name) {
    Long number = numbers.remove(name);
    return number == null ? 0 : number;
  }
}
