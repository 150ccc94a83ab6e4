package feedshift.views.sort;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class KeyBagTest {
  @Test
  void countsAsASortedMapDoesAtEverySize() {
    SplittableRandom random = new SplittableRandom(1);
    for (boolean hasPairs : List.of(false, true)) {
      KeyBag bag = new KeyBag(hasPairs);
      for (int keys = 1; keys < 100_000; keys *= 3) {
        TreeMap<Long, Integer> expected = new TreeMap<>();
        for (int i = 0; i < 4 * keys; i++) {
          long key = random.nextInt(3) == 0 ? 7 : random.nextLong(keys);
          long second = hasPairs ? random.nextLong(2) : 0;
          bag.add(key, second);
          expected.merge(2 * key + second, 1, Integer::sum);
        }
        assertThat(bag.sort(new KeySorter(), Pacer.NONE)).isEqualTo(expected.lastKey() / 2);
        List<Long> order = new ArrayList<>();
        List<Integer> counts = new ArrayList<>();
        bag.drain((key, second, times) -> {
          order.add(2 * key + second);
          counts.add(times);
        });
        assertThat(order).isEqualTo(List.copyOf(expected.keySet()));
        assertThat(counts).isEqualTo(List.copyOf(expected.values()));
      }
    }
  }
}
