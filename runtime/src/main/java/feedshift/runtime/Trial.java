package feedshift.runtime;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For trials only. Each line of the settings file is one setting, and they take turns by the wall
 * clock. The first line is the length of a turn in seconds. Timings are printed every two seconds.
 */
public final class Trial {
  private static final Path FILE = Path.of(System.getProperty("trial", "/tmp/trial-settings"));
  private static final Map<String, Stat> STATS = new ConcurrentHashMap<>();
  private static volatile Map<String, Long> knobs = Map.of();
  private static String setting = "";

  private static final class Stat {
    final long[] buckets = new long[256];
    long count;
    long sum;
    long max;

    synchronized void add(long value) {
      value = Math.max(0, value);
      count++;
      sum += value;
      max = Math.max(max, value);
      buckets[Math.min(255, (int) (Math.log(value + 1) * 10))]++;
    }

    synchronized String take() {
      StringBuilder out = new StringBuilder("[" + count + "," + sum + "," + max + ",[");
      for (int i = 0; i < 256; i++) {
        if (buckets[i] > 0) {
          out.append(i).append(',').append(buckets[i]).append(',');
        }
      }
      Arrays.fill(buckets, 0);
      count = sum = max = 0;
      return out.append("0,0]]").toString();
    }
  }

  static {
    Thread.ofPlatform().daemon().name("trial").start(Trial::run);
  }

  private Trial() {}

  public static long get(String name, long usual) {
    Long value = knobs.get(name);
    return value == null ? usual : value;
  }

  public static void add(String name, long value) {
    STATS.computeIfAbsent(name, _ -> new Stat()).add(value);
  }

  /** Notes the microseconds since then, and returns the present time. */
  public static long since(String name, long nanos) {
    long now = System.nanoTime();
    add(name, (now - nanos) / 1000);
    return now;
  }

  private static void run() {
    while (true) {
      try {
        Thread.sleep(2000 - System.currentTimeMillis() % 2000);
        long second = (System.currentTimeMillis() + 500) / 1000;
        StringBuilder out = new StringBuilder("TRIAL {\"t\":" + second + ",\"set\":\"" + setting + "\"");
        new TreeMap<>(STATS).forEach((name, stat) -> {
          if (stat.count > 0) {
            out.append(",\"").append(name).append("\":").append(stat.take());
          }
        });
        System.err.println(out.append("}"));
        List<String> lines = Files.readAllLines(FILE);
        setting = lines.get(1 + (int) (second / Long.parseLong(lines.getFirst()) % (lines.size() - 1)));
        Map<String, Long> next = new HashMap<>();
        for (String word : setting.split(" ")) {
          if (word.contains("=")) {
            next.put(word.split("=")[0], Long.parseLong(word.split("=")[1]));
          }
        }
        knobs = next;
      } catch (Exception _) {
        knobs = Map.of();
      }
    }
  }
}
