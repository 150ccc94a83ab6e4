package feedshift.system;

import java.nio.file.Files;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Gives every test the same running {@link Cluster}, with all shards on the list store. Its logs
 * stay in {@code target/cluster/logs} until the next run.
 */
final class SharedCluster implements ParameterResolver {
  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == Cluster.class;
  }

  @Override
  public Cluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return context
        .getRoot()
        .getStore(ExtensionContext.Namespace.GLOBAL)
        .computeIfAbsent(Cluster.class, _ -> start(), Cluster.class);
  }

  private static Cluster start() {
    Cluster cluster =
        new Cluster(Shell.LAUNCHER, Shell.ROOT.resolve("system-tests/target/cluster"));
    if (Files.exists(cluster.dir().resolve("cluster.json"))) {
      cluster.down(); // a run that was killed leaves its nodes behind
    }
    Shell.run("rm", "-rf", cluster.dir()).succeeded();
    return cluster.up();
  }
}
