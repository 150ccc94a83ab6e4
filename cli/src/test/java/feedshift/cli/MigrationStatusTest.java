package feedshift.cli;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.Dc;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class MigrationStatusTest {
  private static final String STATUS =
      """
      {"shards": [
        {"shard": 0, "serving": "list", "epoch": 1, "state": "backfilling",
         "detail": "disk is tight on a; replicas are short: no word from b; waiting for c"},
        {"shard": 1, "serving": "list", "epoch": 1, "state": "backfilling",
         "detail": "disk is tight on a; lag is high"},
        {"shard": 2, "serving": "list", "epoch": 1, "state": "ready",
         "detail": "cutovers have stopped, because a shard failed its verification"}]}
      """;

  private final MigrationStatus status =
      MigrationStatus.of(
          Dc.EAST, JsonMapper.shared().readTree(STATUS), BitSet.valueOf(new long[] {7}));

  @Test
  void namesEachShortageOnce() {
    assertThat(status.shortages())
        .containsExactly("disk is tight on a", "replicas are short: no word from b", "lag is high");
  }

  @Test
  void tellsAStopFromAWait() {
    assertThat(status.numbersOf(MigrationStatus.Shard::isStopped).stream()).containsExactly(2);
  }
}
