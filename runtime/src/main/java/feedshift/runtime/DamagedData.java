package feedshift.runtime;

/** Bytes from a disk or a peer failed a checksum or made no sense. They must not be used. */
public class DamagedData extends RuntimeException {
  public DamagedData(String message) {
    super(message);
  }
}
