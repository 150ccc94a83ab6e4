package feedshift.consensus.segment;

import feedshift.runtime.archive.ObjectStore.Source;

/** A file or an object in the format of a segment, which is read from its start with no cache. */
record SegmentBytes(String name, Source source, long size) implements Records {
  @Override
  public long firstIndex() {
    return 0;
  }

  @Override
  public int read(long offset, byte[] into, int length) {
    int available = Math.clamp(size - offset, 0, length);
    source.read(offset, into, 0, available);
    return available;
  }

  @Override
  public SparseIndex index() {
    return new SparseIndex(firstIndex());
  }
}
