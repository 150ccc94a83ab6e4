package feedshift.views;

import feedshift.core.Counters;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Pacer;
import java.util.List;

/** One shard's slices of the {@link ChangeSet}s of a range, in any order. */
record ShardChanges(List<byte[]> slices, Pacer pacer) {
  /** The parts of a slice, in order. */
  enum Section {
    FOLLOWS,
    POST_STATES,
    USER_COUNTERS,
    RESTAURANT_COUNTERS,
    POST_COUNTERS;

    static Section counting(Counters.Subject subject) {
      return switch (subject) {
        case USER -> USER_COUNTERS;
        case RESTAURANT -> RESTAURANT_COUNTERS;
        case POST -> POST_COUNTERS;
      };
    }
  }

  /** Reads one slice's section. */
  @FunctionalInterface
  interface Visitor {
    void visit(int slice, ByteReader section);
  }

  void forEach(Section section, Visitor visitor) {
    ByteReader in = new ByteReader();
    for (int i = 0; i < slices.size(); i++) {
      byte[] slice = slices.get(i);
      if (slice.length > 0) {
        in.wrap(slice, 0, slice.length);
        for (int earlier = 0; earlier < section.ordinal(); earlier++) {
          in.skip(in.getInt());
        }
        int length = in.getInt();
        visitor.visit(i, in.wrap(slice, in.skip(length), length));
        pacer.step();
      }
    }
  }

  long bytes(Section section) {
    long[] total = {0};
    forEach(section, (_, in) -> total[0] += in.remaining());
    return total[0];
  }
}
