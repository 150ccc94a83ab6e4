package feedshift.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListHeapTest {
  @ParameterizedTest
  @CsvSource({"400, 220, 292", "2000, 1400, 1640", "82560, 80000, 81024"})
  void everyHeapKeepsAReserveAtBothLimits(long heapMib, long fullMib, long mostMib) {
    long heap = heapMib << 20;
    assertThat(ListHeap.fullness(fullMib << 20, heap)).isCloseTo(ListHeap.FULL, within(0.001));
    assertThat(ListHeap.fullness(mostMib << 20, heap)).isCloseTo(ListHeap.CEILING, within(0.001));
    assertThat(ListHeap.bytesAt(ListHeap.CEILING, heap) >> 20).isCloseTo(mostMib, within(1L));
  }
}
