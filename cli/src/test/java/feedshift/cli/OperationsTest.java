package feedshift.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.cli.cluster.Certificates;
import feedshift.cli.cluster.Credentials;
import feedshift.cli.cluster.Gateways;
import feedshift.cli.cluster.NodeChanges;
import feedshift.cli.cluster.Target;
import feedshift.cli.console.Failure;
import feedshift.cli.sizing.Machine;
import feedshift.cli.sizing.Plans;
import feedshift.core.config.ArchiveConfig;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.ClusterFile;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.config.Token;
import feedshift.host.tls.Pem;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateParsingException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** The commands that edit a cluster file. None of them here calls a node. */
class OperationsTest {
  @TempDir Path dir;
  private final StringWriter errors = new StringWriter();
  private Path file;

  @BeforeEach
  void writeHosts() throws IOException {
    file = dir.resolve("cluster.json");
    Files.write(dir.resolve("hosts"), Plans.hosts(8, 1));
  }

  @Test
  void aDeploymentHasTlsUnlessToldOtherwiseAndItsFilesArePrivate() throws IOException {
    deploy();
    assertThat(read().tls()).isNotNull();
    assertThat(read().toString() + read().tls() + credentials())
        .doesNotContain("PRIVATE", credentials().appToken());
    assertThat(Files.readString(file))
        .doesNotContain(
            Files.readAllLines(Certificates.keyFile(file)).get(2),
            credentials().appToken(),
            credentials().adminToken());
    for (Path secret : List.of(file, Certificates.keyFile(file), Credentials.file(file))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
          .isEqualTo("rw-------");
    }
    deploy("--force", "--no-tls");
    assertThat(read().tls()).isNull();
  }

  @Test
  void renewalKeepsTheAuthorityAndNeedsItsKey() throws IOException {
    deploy();
    ClusterConfig.Tls before = read().tls();
    assertThat(run("tls", "renew")).isZero();
    assertThat(read().tls().authority()).isEqualTo(before.authority());
    assertThat(read().tls().key()).isNotEqualTo(before.key());

    Files.delete(Certificates.keyFile(file));
    assertRefused("authority-key", "tls", "renew");
  }

  @Test
  void aSecondRotationWaitsForTheFirstToBeRetired() {
    deploy();
    Credentials first = credentials();
    assertThat(run("tokens", "rotate")).isZero();
    assertThat(nameOf(first.appToken())).isEqualTo("app-previous");
    assertThat(credentials().adminTokens())
        .map(this::nameOf)
        .containsExactly("admin", "admin-previous");
    assertRefused("retire", "tokens", "rotate");
    assertThat(run("tokens", "retire")).isZero();
    assertThat(nameOf(first.adminToken())).isEqualTo("refused");
    assertThat(nameOf(credentials().appToken())).isEqualTo("app");
  }

  @Test
  void aFileWithItsTokensInsideWorksAndCanBeHashed() throws IOException {
    ClusterConfig plain = Plans.plan(Plans.hosts(8, 1));
    ClusterFile.write(file, plain);
    assertThat(run("tokens", "rotate")).isZero();
    assertThat(read().previous()).isEqualTo(plain.tokens());
    Credentials rotated = credentials();
    assertThat(Files.readString(file))
        .contains(rotated.adminToken())
        .doesNotContain("token_hashes");

    assertThat(run("tokens", "hash")).isZero();
    assertThat(credentials()).isEqualTo(rotated);
    assertThat(Files.readString(file))
        .doesNotContain(
            rotated.appToken(), rotated.adminToken(), plain.appToken(), plain.adminToken());
    assertThat(Stream.of(rotated.adminToken(), plain.appToken()).map(this::nameOf))
        .containsExactly("admin", "app-previous");
  }

  @Test
  void aClientFileKnowsNoSecretButItsOwnToken() throws IOException {
    deploy();
    var bucket = new ArchiveConfig(64, null, "https://s3.test", "r", "b", "AKIA-1", "hush-1");
    ClusterConfig.Tls own = read().gatewayTls();
    ClusterFile.write(
        file,
        read()
            .withLog(null, new ArchiveConfig.PerDc(bucket, bucket))
            .withTls(
                read().tls(),
                new ClusterConfig.Tls(
                    "password hush-2\n" + own.authority(),
                    own.certificate() + own.key(),
                    own.key())));
    Path client = dir.resolve("backup.json");
    assertThat(run("tokens", "add", "backup", "--scope=read", "--client-file=" + client)).isZero();
    assertThat(Files.readString(client))
        .doesNotContain("AKIA", "hush", read().secret(), "PRIVATE KEY", "sha256");
    assertThat(JsonMapper.shared().readTree(client).propertyNames())
        .containsExactly("format", "east_gateways", "west_gateways", "shards", "authority");
    Target target = new Target();
    target.config = client;
    assertThat(target.client().authority()).isEqualTo(own.authority());
    assertThat(target.client().gateways(Dc.WEST)).isEqualTo(Gateways.urls(read(), Dc.WEST));
    assertThat(execute(Stream.of("tokens", "list", "--config=" + client))).isEqualTo(Failure.USAGE);
    assertThat(errors.toString()).contains("needs the cluster file");
    String token = target.credentials().adminToken();
    assertThat(nameOf(token)).isEqualTo("backup");

    assertRefused("two tokens are named backup", "tokens", "add", "backup", "--scope=app");
    assertRefused("letters", "tokens", "add", "a@b", "--scope=app");
    assertRefused("rotate", "tokens", "remove", "admin");
    assertThat(run("tokens", "remove", "backup")).isZero();
    assertThat(nameOf(token)).isEqualTo("refused");
  }

  @Test
  void aTokenThatCannotBeSentIsNotPrinted() throws IOException {
    deploy();
    new Credentials(new ClusterConfig.Tokens("a", "hush\nhush"), null).writeBeside(file);
    assertRefused("a token is printable ASCII", "migrate", "status");
    assertThat(errors.toString()).doesNotContain("hush");
  }

  @Test
  void lostTokensAreNamedAndARotationReplacesThem() throws IOException {
    deploy();
    Files.delete(Credentials.file(file));
    assertRefused("cluster.json.tokens", "migrate", "status");
    assertThat(run("tokens", "rotate")).isZero();
    assertThat(nameOf(credentials().adminToken())).isEqualTo("admin");
  }

  private Credentials credentials() {
    return Credentials.of(read(), file);
  }

  private String nameOf(String token) {
    return Token.acceptedBy(read()).stream()
        .filter(accepted -> accepted.sha256().equals(Token.hash(token)))
        .map(Token::name)
        .findFirst()
        .orElse("refused");
  }

  @Test
  void tokensTravelInTheClearOnlyIfThatIsAskedFor() {
    deploy();
    assertThat(read().nodes()).anyMatch(Node::servesHttps);
    for (String flag : List.of("--no-https", "--no-tls")) {
      deploy("--force", flag);
      assertThat(read().nodes()).noneMatch(Node::servesHttps);
    }
  }

  @Test
  void aNewGatewayGetsTheSchemeAndAPlaceInTheCertificate() throws CertificateParsingException {
    deploy("--https");
    assertThat(run("nodes", "add", "g9", "west", "2", "gateway,row", "host=192.0.2.9")).isZero();
    Node added = read().nodes().getLast();
    assertThat(added.url()).isEqualTo("https://192.0.2.9:8400");
    assertThat(added.dataDir()).isEqualTo("/var/lib/feedshift/g9");
    assertThat(Pem.certificate(read().gatewayTls().certificate()).getSubjectAlternativeNames())
        .anyMatch(name -> name.contains("192.0.2.9"));
  }

  @Test
  void aReplacementKeepsItsNumberAndNeverItsAddress() {
    deploy();
    Node before = read().nodes().get(3);
    for (String host : List.of(before.host(), "elsewhere")) {
      Node after = NodeChanges.move(read(), before.name(), host).nodes().get(3);
      assertThat(after.name()).isEqualTo(before.name());
      assertThat(after.host()).isEqualTo(host);
      assertThat(after.host() + after.port()).isNotEqualTo(before.host() + before.port());
    }
  }

  @Test
  void logSeatsSpreadEvenlyAndMoveOnlyToAnAddedNodeOrFromADrainedOne() {
    deploy();
    ClusterConfig first = read();
    Layout founders = new Layout(first);
    ClusterConfig grown = NodeChanges.add(first, Machine.parse("l9 east 1 log"));
    List<List<String>> planned = grown.logPlanOf(Dc.EAST).partitions();
    String founder = founders.nameOf(founders.logReplicas(Dc.EAST, 0)[0]);
    ClusterConfig drained = NodeChanges.setDrained(grown, List.of(founder), Role.LOG, true);

    for (int partition = 0; partition < first.partitions(); partition++) {
      int[] before = founders.logReplicas(Dc.EAST, partition);
      assertThat(new Layout(drained).logReplicas(Dc.EAST, partition)).isEqualTo(before);
      for (int seat = 0; seat < before.length; seat++) {
        String node = planned.get(partition).get(seat);
        String last = drained.logPlanOf(Dc.EAST).partitions().get(partition).get(seat);
        assertThat(node).isIn(founders.nameOf(before[seat]), "l9");
        assertThat(last.equals(node)).isEqualTo(!node.equals(founder));
      }
    }
    var counts =
        planned.stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
    assertThat(counts.get("l9")).isGreaterThanOrEqualTo(Collections.max(counts.values()) - 1);
    assertThatThrownBy(() -> founders.update(first.withNodes(grown.nodes())))
        .hasMessageContaining("founders cannot change");
  }

  @Test
  void changesThatRunningNodesCannotFollowAreRefused() {
    deploy();
    Layout layout = new Layout(read());
    assertRefused("only row nodes and gateways", "nodes", "add", "c9", "east", "1", "control");
    assertRefused(
        "needs at least 3",
        "nodes",
        "drain",
        "--role",
        "log",
        layout.nameOf(layout.nodes(Dc.EAST, Role.LOG)[0]));
    assertRefused("two nodes are named", "nodes", "add", layout.nameOf(0), "east", "1");
    assertRefused(
        "needs at least 3", "nodes", "drain", layout.nameOf(layout.nodes(Dc.EAST, Role.ROW)[0]));
    assertRefused("only row nodes", "nodes", "drain", layout.nameOf(layout.listNode(Dc.EAST, 0)));
    assertRefused("no node is named", "nodes", "drain", "nobody");
  }

  @Test
  void noCommandReplacesAKeyOrTokensUnasked() throws IOException {
    deploy();
    Path moved = Files.move(file, dir.resolve("moved.json"));
    assertThat(
            execute(
                Stream.of(
                    "tokens",
                    "add",
                    "x",
                    "--scope=read",
                    "--config=" + moved,
                    "--client-file=" + file)))
        .isEqualTo(Failure.USAGE);
    for (Path kept : List.of(Credentials.file(file), Certificates.keyFile(file))) {
      String before = Files.readString(kept);
      assertThat(execute(Stream.of("deploy", dir.resolve("hosts").toString(), "--out=" + file)))
          .isEqualTo(Failure.USAGE);
      assertThat(errors.toString()).contains(kept + " exists");
      assertThat(kept).hasContent(before);
      Files.delete(kept);
    }
  }

  @Test
  void anInterruptedRotationLosesNoToken() throws IOException {
    deploy();
    Credentials first = credentials();
    // The cluster file cannot be written, since its generation can rise no further.
    ClusterFile.write(file, read().withGeneration(Integer.MAX_VALUE));
    assertRefused("generation", "tokens", "rotate");
    assertThat(credentials()).isEqualTo(first);

    ClusterFile.write(file, read().withGeneration(1));
    assertThat(run("tokens", "rotate")).isZero();
    Credentials second = credentials();
    second.writeDraft(file);
    first.writeBeside(file);
    assertThat(run("tokens", "retire")).isZero();
    assertThat(credentials()).isEqualTo(second);
  }

  @Test
  void aRotationWritesThroughALink() throws IOException {
    deploy();
    Path vault = Files.move(Credentials.file(file), dir.resolve("vault.tokens"));
    Files.createSymbolicLink(Credentials.file(file), vault);

    assertThat(run("tokens", "rotate")).isZero();
    assertThat(nameOf(Credentials.readBeside(dir.resolve("vault")).appToken())).isEqualTo("app");
  }

  @Test
  void aReplacedGatewayKeepsItsPorts() {
    deploy();
    ClusterConfig config = read();
    int number = new Layout(config).nodes(Dc.EAST, Role.GATEWAY)[0];
    Node gateway = config.nodes().get(number);
    List<Node> nodes = new ArrayList<>(config.nodes());
    nodes.set(number, gateway.withAddress(gateway.host(), 7405, 0, "https://old:8405"));

    Node moved =
        NodeChanges.move(config.withNodes(nodes), gateway.name(), "new").nodes().get(number);
    assertThat(moved.url()).isEqualTo("https://new:8405");
    assertThat(moved.port()).isEqualTo(7405);
    assertThat(moved.incarnation()).isOne();
  }

  @Test
  void slipsInANodesCommandAreNamed() {
    deploy();
    assertRefused("only row nodes and gateways", "nodes", "add", "h1", "east", "1", "hub");
    assertRefused("without a port", "nodes", "add", "r9", "east", "1", "host=192.0.2.9:7400");
    assertRefused(
        "is in the east", "nodes", "restart", read().nodes().getFirst().name(), "--dc=west");
    assertThat(run("nodes", "add", "r9", "east", "1", "host=2001:db8::9")).isZero();
  }

  private void deploy(String... flags) {
    assertThat(
            execute(
                Stream.concat(
                    Stream.of("deploy", dir.resolve("hosts").toString(), "--out", file.toString()),
                    Stream.of(flags))))
        .isZero();
  }

  private void assertRefused(String cause, String... arguments) {
    ClusterConfig before = read();
    errors.getBuffer().setLength(0);
    assertThat(run(arguments)).isEqualTo(Failure.USAGE);
    assertThat(errors.toString()).contains(cause);
    assertThat(read()).isEqualTo(before);
  }

  private int run(String... arguments) {
    return execute(Stream.concat(Stream.of(arguments), Stream.of("--config", file.toString())));
  }

  private int execute(Stream<String> arguments) {
    return Main.commandLine()
        .setErr(new PrintWriter(errors, true))
        .execute(arguments.toArray(String[]::new));
  }

  private ClusterConfig read() {
    return ClusterFile.read(file);
  }
}
