package feedshift.control;

import feedshift.core.ControlApi.AuditEntry;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Codec;
import feedshift.runtime.NewerFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One record of the control log.
 *
 * @param version it takes effect only on the state with the version before this one
 * @param advance how far a new cut moves each stream, or empty if the record makes no cut
 * @param probation the new one, if it changes. Releases before 0.4.0 lack it, and skip it
 * @param limitPercent the operator's new limit on the pace, or 0. The same holds for it
 */
public record Decision(
    long version,
    List<Long> advance,
    List<Change> changes,
    List<AuditEntry> commands,
    @Nullable Probation probation,
    int limitPercent) {
  private static final int FORMAT = 1;
  private static final Codec<Decision> CODEC = Codec.of(Decision.class).paddedWithZeros(2);

  Decision(long version, List<Long> advance, List<Change> changes, List<AuditEntry> commands) {
    this(version, advance, changes, commands, null, 0);
  }

  /** A shard's new state. */
  public record Change(int number, Shard shard) {}

  static Decision decode(byte[] entry) {
    ByteReader in = new ByteReader(entry);
    NewerFormat.check("a control record", in.getByte(), FORMAT);
    return CODEC.read(in);
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().putByte(FORMAT);
    CODEC.write(this, out);
    return out.toArray();
  }

  boolean makesCut() {
    return !advance.isEmpty();
  }

  boolean isEmpty() {
    return advance.isEmpty() && changes.isEmpty() && commands.isEmpty() && probation == null;
  }
}
