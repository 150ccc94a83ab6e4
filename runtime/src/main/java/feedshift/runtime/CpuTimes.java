package feedshift.runtime;

/**
 * Running totals over the machine's cores, in any one unit. Time that its host withheld is not
 * idle.
 *
 * @param background what threads of low priority have used, in any process
 * @param stolen what the host withheld while a core had work
 */
public record CpuTimes(long total, long idle, long background, long stolen) {
  /** Of a machine that does not tell. */
  public static final CpuTimes UNKNOWN = new CpuTimes(0, 0, 0);

  /** Of a machine that loses nothing to a host. */
  public CpuTimes(long total, long idle, long background) {
    this(total, idle, background, 0);
  }
}
