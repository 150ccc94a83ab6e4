package feedshift.log.archive;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.NewerFormat;

/**
 * The object in the archive that says which data folder owns a node's objects. See
 * docs/formats/archive.md.
 *
 * @param holder a hash of the node's host and of its data folder's identity
 * @param stamp rises with each renewal
 * @param location a hash of the archive's location
 * @param identity a hash of the archive's identity
 * @param founding when the first node of its cluster made a claim with no witness, in Unix
 *     milliseconds
 */
record Claim(long holder, long stamp, long location, long identity, long founding) {
  static final int BYTES = 2 * Integer.BYTES + 5 * Long.BYTES;
  private static final int VERSION = 1;

  /** Throws {@link DamagedData}. */
  static Claim decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (in.getInt() != checksum(bytes)) {
      throw new DamagedData("a claim fails its checksum");
    }
    NewerFormat.check("a claim in the archive", in.getInt(), VERSION);
    return new Claim(in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong());
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().putInt(0).putInt(VERSION).putLong(holder).putLong(stamp);
    byte[] bytes = out.putLong(location).putLong(identity).putLong(founding).toArray();
    Bytes.setInt(bytes, 0, checksum(bytes));
    return bytes;
  }

  Claim at(long newStamp, long newFounding) {
    return new Claim(holder, newStamp, location, identity, newFounding);
  }

  /** A claim that was copied to another archive does not hold there. */
  boolean isForSameArchiveAs(Claim other) {
    return location == other.location || identity == other.identity;
  }

  private static int checksum(byte[] bytes) {
    return Bytes.checksum(bytes, Integer.BYTES, BYTES - Integer.BYTES);
  }
}
