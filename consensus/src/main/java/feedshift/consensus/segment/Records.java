package feedshift.consensus.segment;

/** The bytes of one segment, on the local disk or in the archive. Safe on any thread. */
sealed interface Records permits Segment, ArchivedSegment, SalvagedSegment, SegmentBytes {
  String name();

  long firstIndex();

  long size();

  /** Reads up to {@code length} bytes, and returns how many there were. */
  int read(long offset, byte[] into, int length);

  SparseIndex index();
}
