package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A running {@code feedshift dev}. Its one gateway stands in for all of a cluster's. */
final class DevServer extends Cluster {
  private final Process process;
  private final String token;
  private final URI url;

  /** Its temporary files go to {@code temp}. */
  DevServer(Path launcher, Path temp, Object... flags) throws IOException {
    super(launcher, temp);
    List<String> command =
        Stream.concat(Stream.of(launcher, "dev", "--port", 0), Stream.of(flags))
            .map(Object::toString)
            .toList();
    ProcessBuilder builder = new ProcessBuilder(command).directory(temp.toFile());
    builder.environment().put("FEEDSHIFT_JAVA_OPTS", "-Djava.io.tmpdir=" + temp);
    process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    int given = command.indexOf("--token");
    token = given < 0 ? after("Token: ") : command.get(given + 1);
    url = URI.create(after("Ready at "));
  }

  private String after(String start) throws IOException {
    String line = process.inputReader().readLine();
    assertThat(line).startsWith(start);
    return line.substring(start.length());
  }

  @Override
  String adminToken() {
    return token;
  }

  @Override
  Gateway gateway(String dc, int number) {
    return new Gateway(url, Map.of()).withToken(token);
  }

  @Override
  String firstStore() {
    return "row";
  }

  void kill() {
    var _ = process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    if (process.isAlive()) {
      process.destroy();
      assertThat(process.onExit().join().exitValue()).isZero();
    }
  }
}
