package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A cluster made by {@code deploy --https}, whose machines are processes on loopback. */
final class Deployment implements AutoCloseable {
  static final String HOST = "127.0.0.1";
  static final String MACHINE = "host=" + HOST + " memory=1";

  private static final int PORTS = 16;

  /** No block is tried twice, since another test's nodes may be down for the moment. */
  private static final AtomicInteger NEXT_PORT = new AtomicInteger(17_000);

  private static final int HTTP_OFFSET = 1000;
  private static final int METRICS_OFFSET = 2000;

  private final Path dir;
  private final Path launcher;
  private final Map<String, Process> processes = new ConcurrentSkipListMap<>();
  private final HttpClient https;

  Deployment(Path dir) throws IOException, GeneralSecurityException {
    this(dir, Shell.LAUNCHER);
  }

  Deployment(Path dir, Path launcher) throws IOException, GeneralSecurityException {
    this.dir = dir;
    this.launcher = launcher;
    List<String> names =
        Cluster.DCS.stream()
            .flatMap(dc -> IntStream.rangeClosed(1, 4).mapToObj(i -> dc + i))
            .toList();
    Path hosts =
        Files.write(
            dir.resolve("hosts"),
            names.stream()
                .map(name -> name + " " + name.replaceAll("\\d", "") + " 1 " + MACHINE)
                .toList());
    int port =
        IntStream.generate(() -> NEXT_PORT.getAndAdd(PORTS))
            .takeWhile(first -> first < 18_000)
            .filter(Deployment::isFreeFrom)
            .findFirst()
            .orElseThrow();
    Shell.run(
            launcher,
            "deploy",
            hosts,
            "--out",
            path(),
            "--https",
            "--port",
            port,
            "--http-port",
            port + HTTP_OFFSET,
            "--data-dir",
            dir,
            "--heap-percent",
            "list=45")
        .succeeded();
    https = trusting(command("tls", "authority").succeeded().out());
    try {
      for (String name : names) {
        start(name, "--new-cluster");
      }
      awaitReady();
    } catch (IOException | RuntimeException e) {
      close();
      throw new IOException("the cluster did not start:\n" + logs(), e);
    }
  }

  Shell.Result command(Object... arguments) {
    return Shell.run(
        Stream.of(new Object[] {launcher}, arguments, new Object[] {"--config", path()})
            .flatMap(Stream::of)
            .toArray());
  }

  void start(String name, String... flags) throws IOException {
    ProcessBuilder node =
        new ProcessBuilder(
            launcher.toString(),
            "node",
            "--config",
            path().toString(),
            "--name",
            name,
            "--metrics");
    node.command().addAll(List.of(flags));
    processes.put(
        name,
        node.redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log(name).toFile()))
            .start());
  }

  /** Starts the nodes that were told to stop, as systemd does. */
  void supervise() throws IOException {
    for (var node : processes.entrySet()) {
      if (!node.getValue().isAlive()) {
        start(node.getKey());
      }
    }
  }

  void editFile(Consumer<ObjectNode> change) throws IOException {
    ObjectNode file = (ObjectNode) file();
    change.accept(file);
    Files.writeString(path(), file.toPrettyString());
  }

  void kill(String name) {
    processes.get(name).destroyForcibly().onExit().join();
  }

  void awaitReady() {
    eventually(() ->
        assertThat(command("nodes", "list").succeeded().out().lines().skip(1))
            .allMatch(line -> line.contains(" ready")));
  }

  Path dataDir(String name) {
    return dir.resolve(name);
  }

  JsonNode file() {
    return JsonMapper.shared().readTree(path());
  }

  String token(String field) {
    return JsonMapper.shared().readTree(Path.of(path() + ".tokens")).path(field).asString();
  }

  /** The name of the node behind {@link #gateway}. */
  String firstGateway() {
    return file().findParent("url").path("name").asString();
  }

  /** The first gateway, with the token that the file now has. */
  Gateway gateway() {
    return new Gateway(https, URI.create(file().findValue("url").asString()), Map.of())
        .withToken(token("app_token"));
  }

  /** Those of both data centers. */
  List<Gateway> gateways() {
    return file().findValuesAsString("url").stream()
        .map(url -> new Gateway(https, URI.create(url), Map.of()).withToken(token("app_token")))
        .toList();
  }

  /** Stops all nodes as systemd does. {@link #supervise} starts them again. */
  void stopAll() {
    processes.values().forEach(Process::destroy);
    processes.values().forEach(process -> process.onExit().join());
  }

  /** What Prometheus would scrape from all nodes. */
  String metrics() throws IOException {
    StringBuilder all = new StringBuilder();
    for (JsonNode group : Events.json(command("nodes", "targets").succeeded().out())) {
      try (InputStream in =
          URI.create("http://" + group.path("targets").get(0).asString() + "/metrics")
              .toURL()
              .openStream()) {
        all.append(new String(in.readAllBytes(), UTF_8));
      }
    }
    return all.toString();
  }

  String logs() throws IOException {
    StringBuilder all = new StringBuilder();
    for (String name : processes.keySet()) {
      all.append(Files.readString(log(name)));
    }
    return all.toString();
  }

  @Override
  public void close() {
    processes.keySet().forEach(this::kill);
  }

  private Path path() {
    return dir.resolve("cluster.json");
  }

  private Path log(String name) {
    return dir.resolve(name + ".log");
  }

  private static boolean isFreeFrom(int first) {
    return IntStream.range(first, first + PORTS)
        .flatMap(port -> IntStream.of(port, port + HTTP_OFFSET, port + METRICS_OFFSET))
        .allMatch(Deployment::isFree);
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(HOST))) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static HttpClient trusting(String authority)
      throws GeneralSecurityException, IOException {
    KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
    anchors.load(null, null);
    anchors.setCertificateEntry(
        "cluster",
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(authority.getBytes(UTF_8))));
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(anchors);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(context).build();
  }
}
