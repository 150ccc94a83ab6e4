package feedshift.control.verify;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.Shard;
import feedshift.core.api.ControlApi.CopyReport;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which of a shard's row copies were made from each other's files. Such copies have the same
 * faults, so their agreement proves nothing, and they have one vote between them. See
 * journal/replay-or-ship.md.
 */
final class Kinship {
  /** A row copy, with its bit in a set of copies. See {@link CopyReport#origins}. */
  private record Member(long bit, int node, int[] origins) {
    IntStream family() {
      return IntStream.concat(IntStream.of(node), IntStream.of(origins));
    }
  }

  /** Every source comes before the copies that were made from it. */
  private final List<Member> members;

  Kinship(StoreNodeTracker fleet, int shard) {
    members =
        Shard.each(Shard.ROWS & fleet.placed(shard))
            .mapToObj(copy -> {
              CopyReport report = fleet.report(shard, copy);
              return new Member(
                  1L << copy,
                  fleet.node(shard, copy),
                  report == null ? new int[0] : report.origins());
            })
            .sorted(Comparator.comparingInt(member -> member.origins().length))
            .toList();
  }

  /** The list copies share one vote too, so that they can never have every serving copy freed. */
  int votes(long copies) {
    return Integer.bitCount(Shard.recorded(copies & ~voteless(copies)));
  }

  /** Those of some copies whose vote another of them casts. */
  long voteless(long copies) {
    long voteless = 0;
    BitSet counted = new BitSet();
    for (Member member : members) {
      if ((copies & member.bit()) != 0) {
        voteless |= member.family().anyMatch(counted::get) ? member.bit() : 0;
        member.family().forEach(counted::set);
      }
    }
    return voteless;
  }

  /** The copies that came from a sibling's files, and have yet to agree with a separate build. */
  long borrowed() {
    return members.stream().filter(each -> each.origins().length > 0).mapToLong(Member::bit).sum();
  }

  /** The copies that may come from a sibling's files. All others are replayed from the log. */
  long borrowers(Shard shard) {
    if (!shard.isOnRowStore()
        || !shard.check().fault().isEmpty()
        || (shard.readable() & Shard.ROWS) == 0) {
      return 0;
    }
    // A shard always keeps two separate builds, or no verification could ever find it wrong.
    boolean lacksWitness = votes(shard.readable()) < 2;
    return shard.barred() & ~(lacksWitness ? Long.highestOneBit(shard.barred() & ~borrowed()) : 0);
  }
}
