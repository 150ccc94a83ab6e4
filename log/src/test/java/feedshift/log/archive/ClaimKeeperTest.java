package feedshift.log.archive;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Disk;
import feedshift.runtime.Host;
import feedshift.runtime.archive.Archive;
import feedshift.simhost.SimObjectStore;
import feedshift.simhost.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClaimKeeperTest {
  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host(0);
  private boolean isFull = true;

  /** A node archives nothing while its ownership is unknown, and archiving is what makes room. */
  @Test
  void aDiskWithNoRoomForTheClaimsFolderDoesNotStopArchiving() {
    Archive archive = new Archive(host, new SimObjectStore().connect(host), "cluster/log");
    var node =
        new ClusterConfig.Node(
            "log", Dc.EAST, List.of(Role.LOG), "localhost", 1, 0, null, "log", 2, 256, 0);
    var config =
        new ClusterConfig(
            ClusterConfig.FORMAT, "app", "admin", "secret", 1, 4, 3, 30, 0, 0, List.of(node));

    ClaimKeeper.start(hostWithFullDisk(), new Layout(config), archive);
    world.runFor(Duration.ofSeconds(5));
    assertThat(archive.ownership()).isEqualTo(Archive.Ownership.AWAITED);

    isFull = false;
    world.runFor(Duration.ofSeconds(5));
    assertThat(archive.isOwned()).isTrue();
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
