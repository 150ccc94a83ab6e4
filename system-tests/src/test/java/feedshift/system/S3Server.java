package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** SeaweedFS on loopback, with one bucket that needs a key. */
final class S3Server implements AutoCloseable {
  static final String BUCKET = "feedshift";
  static final String REGION = "us-east-1";
  static final String ACCESS_KEY = "test-access";
  static final String SECRET_KEY = "test-secret";

  private final Process process;
  private final String endpoint;
  private final Path download;

  S3Server(Path folder) throws IOException {
    download = folder.resolve("download");
    Path keys =
        Files.writeString(
            Files.createDirectories(folder).resolve("keys.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
            """
                .formatted(ACCESS_KEY, SECRET_KEY));
    List<String> command =
        new ArrayList<>(
            List.of(
                Shell.onPath("weed").toString(),
                "server",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-dir=" + folder,
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.config=" + keys,
                "-s3.port.iceberg=0",
                "-s3.localSocket=" + folder.resolve("s3.sock"),
                "-filer.localSocket=" + folder.resolve("filer.sock")));
    List<ServerSocket> held = new ArrayList<>();
    for (String service : List.of("s3", "master", "volume", "filer")) {
      for (String port : List.of(".port=", ".port.grpc=")) {
        held.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        command.add("-" + service + port + held.getLast().getLocalPort());
      }
    }
    endpoint = "http://127.0.0.1:" + held.getFirst().getLocalPort();
    for (ServerSocket socket : held) {
      socket.close();
    }
    process =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("weed.log").toFile())
            .start();
    try {
      eventually(() -> call("PUT", "").succeeded());
    } catch (RuntimeException | AssertionError e) {
      close();
      throw e;
    }
  }

  String endpoint() {
    return endpoint;
  }

  /** The first thousand keys. */
  List<String> keys() {
    return Pattern.compile("<Key>(.*?)</Key>")
        .matcher(call("GET", "").succeeded().out())
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  boolean holds(String key, String text) {
    call("GET", "/" + key, "--output", download.toString()).succeeded();
    return !Shell.run("grep", "-l", text, download).out().isEmpty();
  }

  void keepVersions() {
    String setting = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    call("PUT", "?versioning=", "--header", "Content-Type: application/xml", "--data", setting)
        .succeeded();
  }

  void delete(String key) {
    call("DELETE", "/" + key).succeeded();
  }

  /** A frozen server takes connections, and never answers. */
  void setFrozen(boolean isFrozen) {
    assertThat(process.isAlive()).isTrue();
    Shell.run("bash", "-c", "kill -" + (isFrozen ? "STOP " : "CONT ") + process.pid()).succeeded();
  }

  private Shell.Result call(String method, String path, String... options) {
    Stream<Object> command =
        Stream.of(
            "curl",
            "--silent",
            "--show-error",
            "--fail",
            "--noproxy",
            "*",
            "--max-time",
            20,
            "--aws-sigv4",
            "aws:amz:" + REGION + ":s3",
            "--user",
            ACCESS_KEY + ":" + SECRET_KEY,
            "--header",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
            "--request",
            method,
            endpoint + "/" + BUCKET + path);
    return Shell.run(Stream.concat(command, Stream.of(options)).toArray());
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
