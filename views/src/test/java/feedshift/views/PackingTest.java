package feedshift.views;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.Counters;
import feedshift.core.Event;
import feedshift.core.EventType;
import feedshift.core.EventView;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Sorting, summing and packing lose nothing, whatever the ids look like. */
class PackingTest {
  private static final long TIME = 1_700_000_000_000L;
  private static final int[] ID_BITS = {0, 1, 5, 13, 32, 56, 63};
  private static final int[] SIZES = {1, 2, 25, 700, 40_000};

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void recordsSortByTheirLeadingFieldsAndKeepTheRest() {
    for (int width = 2; width <= 4; width++) {
      for (int bits : ID_BITS) {
        for (int size : SIZES) {
          checkSort(width, bits, size);
        }
      }
    }
  }

  private void checkSort(int width, int bits, int size) {
    Records records = new Records(width, 0);
    long[][] expected = new long[size][width];
    for (long[] record : expected) {
      Arrays.setAll(record, _ -> id(bits));
      int index = records.add(record[0], record[1]);
      for (int field = 2; field < width; field++) {
        records.set(index, field, record[field]);
      }
    }
    records.sort(width, Pacer.NONE);
    Arrays.sort(expected, Arrays::compare);
    long[] sorted = new long[size * width];
    Arrays.setAll(sorted, at -> records.get(at / width, at % width));
    assertThat(sorted).isEqualTo(Arrays.stream(expected).flatMapToLong(Arrays::stream).toArray());
  }

  @Test
  void countersAddUpToWhatTheEventsRaise() {
    for (int bits : ID_BITS) {
      for (int size : SIZES) {
        checkCounters(bits, size);
      }
    }
  }

  private void checkCounters(int bits, int size) {
    Map<List<Object>, Long> expected = new HashMap<>();
    List<byte[]> slices = new ArrayList<>();
    for (int slice = 0; slice < 3; slice++) {
      ChangeWriter writer = new ChangeWriter(1);
      for (int offset = 0; offset < size; offset++) {
        EventType type = EventType.values()[random.nextInt(EventType.values().length)];
        EventView event = event(type, id(bits), id(bits), id(bits));
        boolean counts = random.nextInt(10) > 0;
        writer.add(event, 0, offset, counts);
        if (counts) {
          Counters.count(
              event,
              (subject, key, post, slot) ->
                  expected.merge(List.of(subject, key, post, slot), 1L, Long::sum));
        }
      }
      slices.add(writer.finish().shards()[0]);
    }
    assertThat(sums(slices).equals(expected)).as("%d events, %d bits", size, bits).isTrue();
  }

  @Test
  void aHotPostTakesAFewBytesAndItsSumOutgrowsAnInt() {
    ChangeWriter writer = new ChangeWriter(1);
    EventView like = event(EventType.LIKE, 1, Long.MAX_VALUE, Long.MAX_VALUE);
    for (int offset = 0; offset < 100_000; offset++) {
      writer.add(like, 0, offset, true);
    }
    byte[] slice = writer.finish().shards()[0];

    assertThat(slice.length).isLessThan(100);
    assertThat(sums(Collections.nCopies(50_000, slice)))
        .containsEntry(
            List.of(Counters.Subject.POST, Long.MAX_VALUE, Long.MAX_VALUE, 0), 5_000_000_000L);
  }

  private static Map<List<Object>, Long> sums(List<byte[]> slices) {
    Map<List<Object>, Long> sums = new HashMap<>();
    for (Counters.Subject subject : Counters.Subject.values()) {
      CounterSums.write(
          subject,
          new ShardChanges(slices, Pacer.NONE),
          (key, post, value, offset, length) -> {
            long[] counts = new long[subject.slots()];
            CounterCell.read(new ByteReader(value, offset, length), counts, 0);
            for (int slot = 0; slot < counts.length; slot++) {
              if (counts[slot] > 0) {
                assertThat(sums.put(List.of(subject, key, post, slot), counts[slot])).isNull();
              }
            }
          });
    }
    return sums;
  }

  private EventView event(EventType type, long actor, long subject, long post) {
    ByteWriter out = new ByteWriter();
    new Event(actor, id(63), TIME + id(38), type, subject, post, 0, null, null).writeSized(out);
    return new EventView().wrapNext(new ByteReader(out.toArray()));
  }

  /** Mostly so many random bits, and now and then one of the extremes. */
  private long id(int bits) {
    int roll = random.nextInt(100);
    return roll == 0 ? Long.MAX_VALUE : roll == 1 ? 0 : random.nextLong() & ((1L << bits) - 1);
  }
}
