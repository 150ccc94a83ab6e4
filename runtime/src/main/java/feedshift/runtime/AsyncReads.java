package feedshift.runtime;

/** Reads of a file that do not wait for the device, and fetch no more than they name. */
public interface AsyncReads {
  /**
   * Fills the array's range if the system has those bytes in memory. Otherwise it starts to fetch
   * them and returns false, and {@link DiskFile#read} will wait for them or report their failure.
   */
  boolean tryRead(long position, byte[] into, int offset, int length);

  /** Starts to fetch a range that will be read soon. */
  void prefetch(long position, int length);
}
