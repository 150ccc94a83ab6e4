package feedshift.runtime;

/** Slows long background work. The work calls {@link #step} about once a millisecond. */
@FunctionalInterface
public interface Pacer {
  Pacer NONE = () -> {};

  /**
   * May rest the thread, or throw {@link CancellationException} if the work is no longer wanted.
   */
  void step();
}
