import java.util.*; import java.util.concurrent.locks.*;
/** Three workers are busy for 50 of every 100 ms. Three readers wake each 700 us and work for 100 us. */
public class Turns {
  static volatile boolean done; static volatile long sink;
  static void spin(long n) { long t = java.lang.management.ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(); var b = java.lang.management.ManagementFactory.getThreadMXBean(); while (b.getCurrentThreadCpuTime() - t < n) for (int i = 0; i < 3000; i++) sink++; }
  public static void main(String[] a) throws Exception {
    var linux = Class.forName("feedshift.host.os.Linux"); var demote = linux.getDeclaredMethod("demote", int.class, int.class); var id = linux.getDeclaredMethod("threadId"); demote.setAccessible(true); id.setAccessible(true);
    for (int round = 0; round < 9; round++) {
      int nice = new int[] {-1, 5, 10, 19}[round % 4]; boolean low = nice >= 0; done = false; long start = System.nanoTime();
      List<Long> late = Collections.synchronizedList(new ArrayList<>()), steps = Collections.synchronizedList(new ArrayList<>()); List<Thread> all = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        all.add(Thread.ofPlatform().start(() -> { try { if (low) demote.invoke(null, id.invoke(null), nice); } catch (Exception e) { throw new RuntimeException(e); }
          for (long due = start; !done; ) { due += 100_000_000; LockSupport.parkNanos(due - System.nanoTime()); spin(25_000_000); steps.add(System.nanoTime() - due); } }));
        all.add(Thread.ofPlatform().start(() -> { Random r = new Random(); while (!done) { long wait = (long) (r.nextExponential() * 600_000); long due = System.nanoTime() + wait; LockSupport.parkNanos(wait); spin(150_000); late.add(System.nanoTime() - due); } }));
      }
      Thread.sleep(3000); done = true; for (Thread t : all) t.join();
      Collections.sort(late); Collections.sort(steps); int n = late.size();
      if (round > 0) System.out.printf("%s read p50 %d p90 %d p99 %d p99.9 %d us; step p50 %d p99 %d ms%n", "nice " + nice, late.get(n / 2) / 1000, late.get(n * 9 / 10) / 1000, late.get(n * 99 / 100) / 1000, late.get(n * 999 / 1000) / 1000, steps.get(steps.size() / 2) / 1000000, steps.get(steps.size() * 99 / 100) / 1000000);
    }
  }
}
