package feedshift.consensus.wire;

import feedshift.consensus.segment.Entry;
import feedshift.consensus.segment.SegmentLog;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import java.io.UncheckedIOException;

/**
 * A digest of a log at one committed index. Logs of one history have equal digests there. It tells
 * a foreign log from a member's own where no ballot does, since it is made from the entries.
 *
 * @param value 0 if there is no entry to digest, or it cannot be read
 */
public record Fingerprint(long index, long value) {
  /** Each term opens with an empty record, which says little, so the digest looks behind those. */
  private static final int MOST_RECORDS = 16;

  public static Fingerprint of(SegmentLog log, long index) {
    long value = 0;
    try {
      for (long at = index; at > Math.max(0, index - MOST_RECORDS); at--) {
        Entry entry = log.entries(at, at).getFirst();
        value = mix(value, entry);
        if (!entry.internal()) {
          break;
        }
      }
    } catch (DamagedData | UncheckedIOException unreadable) {
      value = 0;
    }
    return new Fingerprint(index, value);
  }

  /** The same for an entry of the log that is at hand, which seldom needs a read. */
  public static Fingerprint of(SegmentLog log, Entry entry) {
    return entry.internal()
        ? of(log, entry.index())
        : new Fingerprint(entry.index(), mix(0, entry));
  }

  private static long mix(long value, Entry entry) {
    long withTerm = Bytes.mix(value, entry.term());
    return entry.internal()
        ? withTerm
        : Bytes.mix(withTerm, Bytes.checksum(entry.bytes(), 0, entry.bytes().length));
  }

  public boolean contradicts(SegmentLog log) {
    return index <= log.committed() && differsFrom(log);
  }

  /** Whether a log lacks the entry, or has another one there that it does not know as committed. */
  public boolean isMissingFrom(SegmentLog log) {
    return index > log.committed() && (index > log.last().index() || differsFrom(log));
  }

  private boolean differsFrom(SegmentLog log) {
    long own = value == 0 ? 0 : of(log, index).value();
    return own != 0 && own != value;
  }
}
