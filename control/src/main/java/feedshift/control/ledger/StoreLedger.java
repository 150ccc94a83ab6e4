package feedshift.control.ledger;

import feedshift.core.api.Cut;
import feedshift.core.config.Sharding;
import java.util.Arrays;
import java.util.List;

/** The part of the {@link ControlState} that concerns the shards of one row store. */
public final class StoreLedger {
  private final ControlState whole;
  private final int rowStore;
  private final Sharding sharding;
  private final Shard[] shards;

  StoreLedger(ControlState whole, int rowStore, Sharding sharding, List<Shard> shards) {
    this.whole = whole;
    this.rowStore = rowStore;
    this.sharding = sharding;
    this.shards = shards.toArray(Shard[]::new);
  }

  public int rowStore() {
    return rowStore;
  }

  public Sharding sharding() {
    return sharding;
  }

  public Shard shard(int number) {
    return shards[number];
  }

  public List<Shard> shards() {
    return List.of(shards);
  }

  /** The oldest cut that one of its shards is verifying, or 0. */
  public long oldestVerifyCut() {
    return Arrays.stream(shards)
        .map(Shard::check)
        .filter(check -> check.wanted() && check.cut() > 0)
        .mapToLong(Shard.Check::cut)
        .min()
        .orElse(0);
  }

  void set(int number, Shard shard) {
    shards[number] = shard;
  }

  public Cut newest() {
    return whole.newest();
  }

  public long planVersion() {
    return whole.planVersion();
  }

  public int limitPercent() {
    return whole.limitPercent();
  }
}
