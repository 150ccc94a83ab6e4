package feedshift.system;

import java.nio.file.Files;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Gives every test the same running {@link Cluster}, with all shards on the list store. Its logs
 * stay in {@code target/cluster/logs} until the next run.
 */
final class SharedCluster implements ParameterResolver {
  /** The order of tests that do without this cluster, so that it need not start again. */
  static final int LAST = Order.DEFAULT + 1;

  /** The longest of those go before it starts, so that no run ends with them alone. */
  static final int FIRST = Order.DEFAULT - 1;

  private static final Cluster CLUSTER =
      new Cluster(Shell.LAUNCHER, Shell.ROOT.resolve("system-tests/target/cluster"));

  private static boolean isUp;

  /** Stops it until a test asks for it, since a small machine has room for one cluster. */
  static void makeRoom() {
    if (isUp && !Boolean.getBoolean("junit.jupiter.execution.parallel.enabled")) {
      CLUSTER.down();
      isUp = false;
    }
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == Cluster.class;
  }

  @Override
  public Cluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
    context
        .getRoot()
        .getStore(ExtensionContext.Namespace.GLOBAL)
        .computeIfAbsent(Cluster.class, _ -> emptied(), Cluster.class);
    if (!isUp) {
      CLUSTER.up();
      isUp = true;
    }
    return CLUSTER;
  }

  private static Cluster emptied() {
    if (Files.exists(CLUSTER.dir().resolve("cluster.json"))) {
      CLUSTER.down(); // a run that was killed leaves its nodes behind
    }
    Shell.run("rm", "-rf", CLUSTER.dir()).succeeded();
    return CLUSTER;
  }
}
