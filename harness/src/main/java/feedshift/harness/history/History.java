package feedshift.harness.history;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Everything that the clients of one run sent and got, from an empty cluster on. */
public record History(List<Exchange> exchanges, List<Fault> faults) {
  private static final int FORMAT = 1;

  record Head(int format, List<Fault> faults) {}

  /** Writes gzipped lines of JSON: the format and the faults, then one exchange a line. */
  public void write(Path file) throws IOException {
    JsonMapper json = JsonMapper.shared();
    try (Writer out =
        new BufferedWriter(
            new OutputStreamWriter(
                new GZIPOutputStream(Files.newOutputStream(file)), StandardCharsets.UTF_8))) {
      out.append(json.writeValueAsString(new Head(FORMAT, faults))).append('\n');
      for (Exchange exchange : exchanges) {
        out.append(json.writeValueAsString(exchange)).append('\n');
      }
    }
  }

  public static History read(Path file) throws IOException {
    JsonMapper json = JsonMapper.shared();
    try (BufferedReader in =
        new BufferedReader(
            new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(file)), StandardCharsets.UTF_8))) {
      JsonNode head = json.readTree(Objects.requireNonNullElse(in.readLine(), "{}"));
      if (head.path("format").asInt(0) != FORMAT) {
        throw new IOException(file + " is not a history of format " + FORMAT);
      }
      List<Exchange> exchanges =
          in.lines().map(line -> json.readValue(line, Exchange.class)).toList();
      return new History(exchanges, json.treeToValue(head, Head.class).faults());
    } catch (JacksonException | UncheckedIOException e) {
      throw new IOException(file + " is damaged", e);
    }
  }
}
