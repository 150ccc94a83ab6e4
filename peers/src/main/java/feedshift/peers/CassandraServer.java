package feedshift.peers;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import javax.management.JMException;
import javax.management.MBeanServerConnection;
import javax.management.ObjectName;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/** A single Cassandra node, tuned for throughput. */
final class CassandraServer implements AutoCloseable {
  static final String KEYSPACE = "feedshift";
  private static final List<String> OPENED =
      List.of(
          "java.base/java.io",
          "java.base/java.lang",
          "java.base/java.lang.module",
          "java.base/java.lang.reflect",
          "java.base/java.math",
          "java.base/java.net",
          "java.base/java.nio",
          "java.base/java.util",
          "java.base/java.util.concurrent",
          "java.base/java.util.concurrent.atomic",
          "java.base/jdk.internal.loader",
          "java.base/jdk.internal.misc",
          "java.base/jdk.internal.ref",
          "java.base/jdk.internal.reflect",
          "java.base/sun.nio.ch",
          "java.management.rmi/com.sun.jmx.remote.internal.rmi",
          "java.management/com.sun.jmx.remote.security",
          "java.rmi/sun.rmi.registry",
          "java.rmi/sun.rmi.server",
          "jdk.management/com.sun.management.internal");

  private final int port = Child.freePort();
  private final int jmxPort = Child.freePort();
  private final Child server;

  CassandraServer(Path java, String classpath, Scratch scratch) throws IOException {
    Path folder = Files.createDirectories(scratch.resolve("cassandra"));
    int storagePort = Child.freePort();
    Path config =
        Files.writeString(
            folder.resolve("cassandra.yaml"),
            resource("cassandra.yaml")
                .replace("NATIVE_PORT", Integer.toString(port))
                .replace("STORAGE_PORT", Integer.toString(storagePort)));
    Path logging =
        Files.writeString(
            folder.resolve("logback.xml"), resource("logback.xml").replace("WARN", "INFO"));
    String agent =
        Arrays.stream(classpath.split(":", -1))
            .filter(jar -> jar.contains("/jamm-"))
            .findFirst()
            .orElseThrow();
    List<String> command =
        new ArrayList<>(
            List.of(
                java.toString(),
                "-Xms6g",
                "-Xmx6g",
                "-Xmn3g",
                "-XX:+UseParallelGC",
                "-XX:+UseTransparentHugePages",
                "-XX:+AlwaysPreTouch",
                "-javaagent:" + agent,
                "-Djdk.attach.allowAttachSelf=true",
                "-Djava.net.preferIPv4Stack=true",
                "-Dcassandra-foreground=yes",
                "-Dcassandra.config=" + config.toUri(),
                "-Dcassandra.storagedir=" + folder,
                "-Dcassandra.jmx.local.port=" + jmxPort,
                "-Dcassandra.skip_wait_for_gossip_to_settle=0",
                "-Dlogback.configurationFile=" + logging));
    OPENED.forEach(name -> command.add("--add-opens=" + name + "=ALL-UNNAMED"));
    command.addAll(List.of("-cp", classpath, "org.apache.cassandra.service.CassandraDaemon"));
    server = new Child(command, folder.resolve("log"), scratch);
    server.awaitOutput("Startup complete");
  }

  private static String resource(String name) throws IOException {
    try (var in = Objects.requireNonNull(CassandraServer.class.getResourceAsStream("/" + name))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  int port() {
    return port;
  }

  ProcessHandle process() {
    return server.process();
  }

  /** Flushes the tables, and waits until no compaction is due. */
  void settle() {
    flush();
    Tasks.await(
        "Cassandra's compactions",
        () -> {
          Tasks.sleep(Duration.ofSeconds(1));
          return manage(beans ->
                  beans.getAttribute(
                      new ObjectName(
                          "org.apache.cassandra.metrics:type=Compaction,name=PendingTasks"),
                      "Value"))
              .equals(0);
        });
  }

  /** Merges each table into one run, which is the best that reads can find. */
  void compactFully() {
    manage(beans -> {
      beans.invoke(
          new ObjectName("org.apache.cassandra.db:type=StorageService"),
          "forceKeyspaceCompaction",
          new Object[] {false, KEYSPACE, new String[0]},
          new String[] {"boolean", String.class.getName(), String[].class.getName()});
      return true;
    });
  }

  private void flush() {
    manage(beans -> {
      beans.invoke(
          new ObjectName("org.apache.cassandra.db:type=StorageService"),
          "forceKeyspaceFlush",
          new Object[] {KEYSPACE, new String[0]},
          new String[] {String.class.getName(), String[].class.getName()});
      return true;
    });
  }

  @FunctionalInterface
  private interface Operation {
    Object on(MBeanServerConnection beans) throws IOException, JMException;
  }

  @SuppressWarnings("BanJNDI") // the address is this run's own server
  private Object manage(Operation operation) {
    try (JMXConnector connector =
        JMXConnectorFactory.connect(
            new JMXServiceURL(
                "service:jmx:rmi:///jndi/rmi://" + Child.HOST + ":" + jmxPort + "/jmxrmi"))) {
      return operation.on(connector.getMBeanServerConnection());
    } catch (IOException | JMException e) {
      throw new IllegalStateException("cannot manage Cassandra", e);
    }
  }

  @Override
  public void close() {
    server.close();
  }
}
