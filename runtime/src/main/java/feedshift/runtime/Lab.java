package feedshift.runtime;
public final class Lab {
  private static volatile java.lang.foreign.MemorySegment board;
  public static long get(Host host, int knob, long otherwise) {
    if (board == null) { board = host.diskBoard(); }
    long v = board.get(java.lang.foreign.ValueLayout.JAVA_LONG, 128 + 8L * knob);
    return v == 0 ? otherwise : v;
  }
}
