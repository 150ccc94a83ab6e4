package feedshift.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import feedshift.core.ExportStamp;
import feedshift.runtime.ByteWriter;

/** Made-up exports, stamped as a gateway does. */
final class Backups {
  private Backups() {}

  /** {@code since} is empty for a full export. A position is any base64url of four characters. */
  static String export(String since, String position, int events) {
    int follows = since.isEmpty() ? ExportStamp.FROM_THE_START : ExportStamp.fingerprint(since);
    var start = new ExportStamp.Start(follows, position, 1_800_000_000_000L);
    var end = new ExportStamp.End(ExportStamp.fingerprint(position), events);
    if (events == 0) {
      return blanks(new ExportStamp(start, end)) + "\n";
    }
    StringBuilder text = new StringBuilder();
    for (int i = 1; i <= events; i++) {
      ExportStamp stamp = new ExportStamp(i == 1 ? start : null, i == events ? end : null);
      text.append("{\"id\":\"%d\",\"actor\":\"7\",\"text\":\"%s\"".formatted(i, position));
      text.append(i == 1 || i == events ? blanks(stamp) : " ").append("}\n");
    }
    return text.toString();
  }

  private static String blanks(ExportStamp stamp) {
    ByteWriter out = new ByteWriter();
    stamp.writeTo(out);
    return new String(out.toArray(), UTF_8);
  }
}
