package feedshift.log.identity;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdentityTableTest {
  private record Identity(long actor, long id) {}

  /** Actors are spread out, small, all one, or alike in all but their lowest bits. */
  @ParameterizedTest
  @CsvSource({
    "0, 9223372036854775807, 20000",
    "0, 50, 3000",
    "7, 8, 3000",
    "9223372036854775000, 9223372036854775807, 3000",
    "0, 2, 1",
    "0, 2, 0"
  })
  void findsWhatWasAddedAndWritesItInOrder(long least, long bound, int count) {
    SplittableRandom random = new SplittableRandom(count);
    IdentityTable table = new IdentityTable(0);
    Map<Identity, List<Long>> model =
        new TreeMap<>(Comparator.comparingLong(Identity::actor).thenComparingLong(Identity::id));
    for (long stamp = 0; stamp < count; stamp++) {
      Identity identity = new Identity(random.nextLong(least, bound), random.nextInt(2000));
      // Lookups come in spells, as they do when a follower takes the lead.
      if (stamp / 500 % 2 == 1) {
        assertThat(isKnown(table, identity)).isEqualTo(model.containsKey(identity));
      }
      table.add(identity.actor(), identity.id(), 5, IdentityMatches.AT_HOME, stamp);
      model.computeIfAbsent(identity, _ -> new ArrayList<>()).add(stamp);
    }
    assertThat(model.keySet()).allMatch(identity -> isKnown(table, identity));

    List<Map.Entry<Identity, List<Long>>> written = new ArrayList<>();
    table.writeSorted((actor, id, value, offset, length) -> {
      List<Long> stamps = new ArrayList<>();
      for (ByteReader in = new ByteReader(value, offset, length); in.hasRemaining(); ) {
        assertThat(in.getLong()).isEqualTo(5);
        assertThat(in.getSignedVarLong()).isEqualTo(IdentityMatches.AT_HOME);
        stamps.add(in.getVarLong());
      }
      written.add(Map.entry(new Identity(actor, id), stamps));
    });
    assertThat(written).isEqualTo(List.copyOf(model.entrySet()));
  }

  private static boolean isKnown(IdentityTable table, Identity identity) {
    ByteWriter bytes = new ByteWriter();
    new Event(identity.actor(), identity.id(), 1, EventType.LIKE, 1, 1, 0, null, null)
        .writeSized(bytes);
    IdentityMatches matches = new IdentityMatches();
    matches.reset(new EventView().wrapNext(new ByteReader(bytes.toArray())));
    table.find(identity.actor(), identity.id(), matches);
    return matches.isKnown();
  }
}
