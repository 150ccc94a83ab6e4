package feedshift.runtime;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** A trial's timings, printed every second, and its settings. */
public final class Probe {
  private static final Map<String, AtomicIntegerArray> ALL = new ConcurrentHashMap<>();
  private static volatile Map<String, Double> knobs = Map.of();
  public static volatile boolean isOn;

  private Probe() {}

  public static double knob(String name, double otherwise) {
    return knobs.getOrDefault(name, otherwise);
  }

  /** Four bins for each doubling, from 64 microseconds. */
  public static void add(String name, long nanos) {
    if (isOn) {
      int bin = (int) Math.clamp(4 * Math.log(Math.max(1, nanos) / 64e3) / Math.log(2), 0, 63);
      ALL.computeIfAbsent(name, _ -> new AtomicIntegerArray(64)).incrementAndGet(bin);
    }
  }

  public static void start(boolean times) {
    isOn = times;
    Thread.ofPlatform().daemon().name("probe").start(Probe::run);
  }

  private static void run() {
    while (true) {
      try {
        Thread.sleep(1000 - System.currentTimeMillis() % 1000);
        StringBuilder line = new StringBuilder("P " + ((System.currentTimeMillis() + 200) / 1000 - 1));
        ALL.forEach((name, bins) -> {
          boolean any = false;
          for (int i = 0; i < 64; i++) {
            int count = bins.getAndSet(i, 0);
            if (count > 0) {
              line.append(any ? "," : " " + name + "=").append(i).append(':').append(count);
              any = true;
            }
          }
        });
        if (isOn) {
          System.err.println(line);
        }
        Map<String, Double> next = new HashMap<>();
        for (String word : Files.readString(Path.of("/tmp/knobs")).trim().split("\\s+")) {
          next.put(word.split("=")[0], Double.parseDouble(word.split("=")[1]));
        }
        knobs = next;
      } catch (Exception e) {
        knobs = Map.of();
      }
    }
  }
}
