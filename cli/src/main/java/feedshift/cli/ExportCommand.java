package feedshift.cli;

import feedshift.core.ClusterConfig;
import feedshift.core.Dc;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = "Writes every saved event, as of one cut, to standard output as NDJSON.")
final class ExportCommand implements Callable<Integer> {
  @Mixin Target target = new Target();

  @Option(names = "--dc", description = "The data center to read: east (the default) or west.")
  Dc dc = Dc.EAST;

  @Override
  public Integer call() throws InterruptedException {
    ClusterConfig config = target.read();
    Gateways gateways =
        new Gateways(
            Gateways.urls(config, dc),
            config.adminToken(),
            Duration.ofSeconds(60),
            Duration.ofSeconds(10));
    // System.out would swallow the error from a full disk or a closed pipe.
    long events = export(gateways, new FileOutputStream(FileDescriptor.out));
    System.err.printf(Locale.ROOT, "%,d events exported%n", events);
    return 0;
  }

  static long export(Gateways gateways, OutputStream out) throws InterruptedException {
    return gateways.get(
        "/v1/admin/export",
        answer -> {
          if (answer.status() != 200) {
            throw answer.refusal();
          }
          return copy(answer.body(), out);
        });
  }

  /** Never throws IOException, since a second try would repeat what is already written. */
  private static long copy(InputStream body, OutputStream out) {
    byte[] buffer = new byte[1 << 16];
    long events = 0;
    try (body;
        ProgressLine progress = new ProgressLine()) {
      byte last = '\n';
      for (int length = body.read(buffer); length > 0; length = body.read(buffer)) {
        out.write(buffer, 0, length);
        for (int i = 0; i < length; i++) {
          events += buffer[i] == '\n' ? 1 : 0;
        }
        last = buffer[length - 1];
        progress.show(events + " events");
      }
      if (last != '\n') {
        throw new IOException("it ends inside a line");
      }
      return events;
    } catch (IOException e) {
      throw Failure.failed(
          "the export is INCOMPLETE: it stopped after "
              + events
              + " events ("
              + e.getMessage()
              + "); run it again");
    }
  }
}
