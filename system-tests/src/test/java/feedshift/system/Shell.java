package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs programs to their end. */
final class Shell {
  static final Path ROOT = Path.of(System.getProperty("feedshift.root")).normalize();
  static final Path PACKAGED = ROOT.resolve("cli/target/feedshift");
  static final Path LAUNCHER = PACKAGED.resolve("bin/feedshift");
  static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");

  record Result(int exit, String out, String err) {
    Result succeeded() {
      assertThat(exit).as("the exit code after%n%s%s", out, err).isZero();
      return this;
    }

    /** Checks for a message that names the cause, with no stack trace. */
    void failed(int expectedExit, String... cause) {
      assertThat(out + err).doesNotContain("\tat ", "Exception");
      assertThat(err).contains(cause);
      assertThat(exit).as("the exit code after%n%s", err).isEqualTo(expectedExit);
    }
  }

  private Shell() {}

  static Result feedshift(Object... arguments) {
    return run(Stream.concat(Stream.of(LAUNCHER), Arrays.stream(arguments)).toArray());
  }

  /** Unpacks the distribution into a folder, and returns its launcher. */
  static Path unpackArchive(Path temp) throws IOException {
    String name = "feedshift-" + System.getProperty("feedshift.version");
    Path folder = Files.createDirectory(temp.resolve("some folder"));
    run("tar", "-xzf", ROOT.resolve("cli/target/" + name + ".tar.gz"), "-C", folder).succeeded();
    return folder.resolve(name + "/bin/feedshift");
  }

  /** Finds a program, and skips the test if it is not installed. */
  static File onPath(String program) {
    Optional<File> found =
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .map(folder -> new File(folder, program))
            .filter(File::canExecute)
            .findFirst();
    assumeTrue(found.isPresent(), program + " is not on PATH");
    return found.orElseThrow();
  }

  static Result run(Object... command) {
    var builder = new ProcessBuilder(Arrays.stream(command).map(Object::toString).toList());
    // An operator's shell may have these for other tools, and the archive must not heed them.
    builder.environment().put("AWS_USE_FIPS_ENDPOINT", "true");
    builder.environment().put("AWS_USE_DUALSTACK_ENDPOINT", "1");
    return run(builder);
  }

  static Result run(ProcessBuilder builder) {
    try {
      Path out = Files.createTempFile("feedshift", ".out");
      Path err = Files.createTempFile("feedshift", ".err");
      Process process = builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
      try {
        process.getOutputStream().close();
        assertThat(process.waitFor(6, TimeUnit.MINUTES)).as("%s ends", builder.command()).isTrue();
        return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
      } finally {
        process.destroy();
        Files.delete(out);
        Files.delete(err);
      }
    } catch (IOException | InterruptedException e) {
      throw new AssertionError("cannot run " + builder.command(), e);
    }
  }
}
