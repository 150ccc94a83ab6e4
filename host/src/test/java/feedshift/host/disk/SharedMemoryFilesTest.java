package feedshift.host.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import org.junit.jupiter.api.Test;

class SharedMemoryFilesTest {
  @Test
  void onlyTheSameNodesNextProcessGetsANumber() {
    String cluster = UUID.randomUUID().toString();
    new SharedMemoryFiles(cluster, 1).leave("stop", -7);

    assertThat(new SharedMemoryFiles(cluster, 2).take("stop")).isZero();
    assertThat(new SharedMemoryFiles(cluster + "/other", 1).take("stop")).isZero();
    assertThat(new SharedMemoryFiles(cluster, 1).take("stop")).isEqualTo(-7);
    assertThat(new SharedMemoryFiles(cluster, 1).take("stop")).isZero();
  }
}
