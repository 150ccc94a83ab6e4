package feedshift.runtime;

/** Stored data is intact, but belongs to another cluster, node or partition. */
public final class ForeignData extends IllegalStateException {
  public ForeignData(String message) {
    super(message);
  }
}
