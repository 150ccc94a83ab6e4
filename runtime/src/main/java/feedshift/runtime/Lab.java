package feedshift.runtime;

import java.nio.file.*;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Settings for trials, which take turns by the wall clock on all machines. None is meant to ship.
 * The plan's first line is a slot's length in ms, and each other line is one set of name=value.
 */
public final class Lab {
  private static final int BINS = 800;
  private static volatile Map<String, Long> values = Map.of();
  private static volatile Map<String, AtomicIntegerArray> times = new ConcurrentHashMap<>();

  static {
    Thread.ofPlatform().daemon().name("lab").start(Lab::run);
  }

  private Lab() {}

  public static long get(String name, long usual) {
    Long value = values.get(name);
    return value == null ? usual : value;
  }

  public static boolean on(String name) {
    return get(name, 0) > 0;
  }

  public static void time(String name, long nanos) {
    times
        .computeIfAbsent(name, _ -> new AtomicIntegerArray(BINS))
        .incrementAndGet(Math.clamp(nanos / 250_000, 0, BINS - 1));
  }

  private static long[] machine() throws Exception {
    String[] w = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +");
    long busy = 0;
    for (int i : new int[] {1, 2, 3, 6, 7}) {
      busy += Long.parseLong(w[i]);
    }
    long packets = 0;
    long bytes = 0;
    for (String line : Files.readAllLines(Path.of("/proc/net/dev"))) {
      if (line.contains(":") && !line.contains("lo:")) {
        String[] c = line.split(":")[1].trim().split(" +");
        packets = Math.max(packets, Long.parseLong(c[1]) + Long.parseLong(c[9]));
        bytes = Math.max(bytes, Long.parseLong(c[0]) + Long.parseLong(c[8]));
      }
    }
    return new long[] {System.currentTimeMillis(), busy, Long.parseLong(w[8]), packets, bytes};
  }

  private static void sleepUntil(long millis) throws Exception {
    Thread.sleep(Math.max(0, millis - System.currentTimeMillis()));
  }

  private static void run() {
    while (true) {
      try {
        Path plan = Path.of("/tmp/lab-plan");
        if (!Files.exists(plan)) {
          values = Map.of();
          Thread.sleep(500);
          continue;
        }
        List<String> lines = new ArrayList<>(Files.readAllLines(plan));
        long length = Long.parseLong(lines.removeFirst().trim());
        long slot = (System.currentTimeMillis() + 5) / length;
        Collections.shuffle(lines, new SplittableRandom(slot / lines.size()));
        String setting = lines.get((int) (slot % lines.size())).trim();
        Map<String, Long> parsed = new HashMap<>();
        for (String pair : setting.split(",")) {
          String[] parts = pair.split("=");
          parsed.put(parts[0], parts.length > 1 ? Long.parseLong(parts[1]) : 1);
        }
        values = parsed;
        Files.writeString(Path.of("/tmp/lab-now"), setting);
        sleepUntil(slot * length + 400);
        times = new ConcurrentHashMap<>();
        long[] before = machine();
        sleepUntil((slot + 1) * length - 100);
        long[] after = machine();
        var taken = times;
        times = new ConcurrentHashMap<>();
        String head = slot * length / 1000 + " " + setting + " ";
        StringBuilder out = new StringBuilder(head).append("machine");
        for (int i = 0; i < after.length; i++) {
          out.append(' ').append(after[i] - before[i]);
        }
        out.append('\n');
        taken.forEach((name, bins) -> {
          out.append(head).append(name);
          for (int bin = 0; bin < BINS; bin++) {
            if (bins.get(bin) > 0) {
              out.append(' ').append(bin).append(':').append(bins.get(bin));
            }
          }
          out.append('\n');
        });
        Files.writeString(
            Path.of("/tmp/lab-out"), out, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        sleepUntil((slot + 1) * length);
      } catch (Exception e) {
        java.util.concurrent.locks.LockSupport.parkNanos(200_000_000);
      }
    }
  }
}
