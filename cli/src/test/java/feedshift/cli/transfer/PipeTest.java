package feedshift.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class PipeTest {
  @Test
  void itsEndTakesEveryByteOfAWriterThatGoesOnUntilAWriteFails(@TempDir Path temp)
      throws Exception {
    Path path = temp.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor()).isZero();
    try (Pipe pipe = new Pipe(path);
        OutputStream out = new FileOutputStream(path.toFile())) {
      FutureTask<Long> written = new FutureTask<>(() -> writeUntilItFails(out));
      new Thread(written).start();
      assertThat(pipe.read()).isZero();

      pipe.end(true);

      assertThat(1 + pipe.transferTo(OutputStream.nullOutputStream())).isEqualTo(written.get());
    }
  }

  private static long writeUntilItFails(OutputStream out) {
    byte[] line = new byte[100];
    for (long bytes = 0; ; bytes += line.length) {
      try {
        out.write(line);
      } catch (IOException _) {
        return bytes;
      }
    }
  }
}
