package feedshift.views;

import feedshift.runtime.ByteWriter;

/** The headers of a {@link ChangeSet}, made without events. */
final class Headers {
  private final ByteWriter bytes = new ByteWriter();
  private Header last = new Header();

  /** Takes a header that does not change afterwards. */
  void add(Header header) {
    header.write(last, bytes);
    last = header;
  }

  byte[] toArray() {
    return bytes.toArray();
  }
}
