package feedshift.log.archive;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Disk;
import feedshift.runtime.Host;
import feedshift.runtime.archive.Archive;
import feedshift.runtime.archive.ObjectStore;
import feedshift.runtime.archive.ObjectStore.Source;
import feedshift.simhost.SimObjectStore;
import feedshift.simhost.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClaimKeeperTest {
  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host(0);
  private final SimObjectStore store = new SimObjectStore();
  private boolean isFull = true;

  /** A node archives nothing while its ownership is unknown, and archiving is what makes room. */
  @Test
  void aDiskWithNoRoomForTheClaimsFolderDoesNotStopArchiving() {
    Archive archive = start(hostWithFullDisk(), store.connect(host));
    world.runFor(Duration.ofSeconds(5));
    assertThat(archive.ownership()).isEqualTo(Archive.Ownership.AWAITED);
    assertThat(archive.obstacle()).contains("No space left");

    isFull = false;
    world.runFor(Duration.ofSeconds(5));
    assertThat(archive.isOwned()).isTrue();
    assertThat(archive.obstacle()).isEmpty();
  }

  @Test
  void aMissingMountIsAnObstacleAndNoFullDisk() {
    ObjectStore mounted = store.connect(host);
    InvocationHandler unmounted =
        (_, method, arguments) -> {
          if (method.getName().equals("identity")) {
            throw new UncheckedIOException(new IOException("is it mounted?"));
          }
          return method.invoke(mounted, arguments);
        };
    Archive archive = start(host, proxy(ObjectStore.class, unmounted));
    world.runFor(Duration.ofSeconds(5));
    assertThat(archive.ownership()).isEqualTo(Archive.Ownership.UNKNOWN);
    assertThat(archive.obstacle()).contains("is it mounted?");
  }

  @Test
  void anArchiveThatHangsIsAnObstacle() {
    Archive archive = start(host, store.connect(host));
    world.runFor(Duration.ofMinutes(2));
    assertThat(archive.obstacle()).isEmpty();

    store.setDelay(Duration.ofDays(1));
    world.runFor(Duration.ofMinutes(2));
    assertThat(archive.obstacle()).contains("does not answer");
  }

  @Test
  void aWaitForTheFirstClaimIsAnObstacleOnceItIsOverdue() {
    Archive earlier = new Archive(new SimWorld(1).host(0), store.connect(host), "cluster/log");
    byte[] probe = ".".repeat(16).getBytes(StandardCharsets.US_ASCII);
    earlier.threads().execute(() -> earlier.put("probe", Source.of(probe), probe.length));
    world.runFor(Duration.ofSeconds(1));

    Archive archive = start(host, store.connect(host));
    world.runFor(Duration.ofSeconds(90));
    assertThat(archive.ownership()).isEqualTo(Archive.Ownership.AWAITED);
    assertThat(archive.obstacle()).isEmpty();
    world.runFor(Duration.ofSeconds(90));
    assertThat(archive.obstacle()).contains("other log nodes");
  }

  private Archive start(Host machine, ObjectStore objects) {
    Archive archive = new Archive(host, objects, "cluster/log");
    var node =
        new ClusterConfig.Node(
            "log", Dc.EAST, List.of(Role.LOG), "localhost", 1, 0, null, "log", 2, 256, 0);
    var config =
        new ClusterConfig(
            ClusterConfig.FORMAT, "app", "admin", "secret", 1, 4, 3, 30, 0, 0, List.of(node));
    ClaimKeeper.start(machine, new Layout(config), archive);
    return archive;
  }

  /** A simulated disk always has room for a folder. */
  private Host hostWithFullDisk() {
    Disk disk =
        proxy(
            Disk.class,
            (_, method, arguments) -> {
              if (isFull && method.getName().equals("folder")) {
                throw new UncheckedIOException(new IOException("No space left on device"));
              }
              return method.invoke(host.disk(), arguments);
            });
    return proxy(
        Host.class,
        (_, method, arguments) ->
            method.getName().equals("disk") ? disk : method.invoke(host, arguments));
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
