package feedshift.store.apply;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.simhost.SimWorld;
import org.junit.jupiter.api.Test;

class StoreWarmupTest {
  private final Host host = new SimWorld(1).host(0);

  @Test
  void bothStoresReadTheSameFullPagesBackAndNoRoleWritesAFile() {
    long entries = StoreWarmup.run(host, Role.LIST);

    assertThat(entries).isGreaterThan(3000).isEqualTo(StoreWarmup.run(host, Role.ROW));
    assertThat(StoreWarmup.run(host, Role.LOG)).isZero();
    assertThat(host.disk().list()).isEmpty();
  }
}
