package feedshift.gateway.export;

import static feedshift.gateway.Fixtures.LAYOUT;
import static feedshift.gateway.Fixtures.TIME;
import static feedshift.gateway.Fixtures.parse;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import feedshift.core.event.ExportStamp;
import feedshift.gateway.http.Problem;
import feedshift.gateway.parse.EventParser;
import feedshift.runtime.ByteReader;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ImpliedDeletesTest {
  private static final long RESERVED = 946_684_800_410L;
  private static final String IMPLIED = delete(1, 1, RESERVED);

  @Test
  void onlyARestoreTakesADeleteThatWouldNotCount() {
    Problem problem = catchThrowableOfType(Problem.class, () -> events(IMPLIED, false));

    assertThat(problem).isNotNull();
    JsonNode answer = parse(UTF_8.decode(problem.toResponse().body()).toString());
    assertThat(answer.get("status").intValue()).isEqualTo(400);
    assertThat(answer.get("field").asString()).isEqualTo("time");
    assertThat(events(IMPLIED, true)).isNotEmpty();
    assertThat(events(delete(2, 1, RESERVED) + delete(1, 1, RESERVED + 1), false)).isNotEmpty();
  }

  @Test
  void anExportHasOnceWhatSeveralRangesImply() {
    String other = delete(2, 2, RESERVED);

    assertThat(export(IMPLIED, IMPLIED + other, other))
        .hasLineCount(2)
        .isEqualTo(export(IMPLIED + other));
  }

  private static String export(String... ranges) {
    ExportLines lines = new ExportLines(new ExportStamp.Start(0, "AAAA", TIME));
    StringBuilder text = new StringBuilder();
    for (String range : ranges) {
      text.append(new String(lines.add(new ByteReader(events(range, true))), UTF_8));
    }
    return text + new String(lines.finish(), UTF_8);
  }

  private static byte[] events(String lines, boolean isRestore) {
    var batch = EventParser.parse(lines.getBytes(UTF_8), true, LAYOUT, TIME, isRestore);
    return batch.parts().getFirst().events().toArray();
  }

  private static String delete(long id, long post, long time) {
    return "{'id':%d,'actor':1,'time':%d,'type':'delete','post':{'author':1,'id':%d}}\n"
        .formatted(id, time, post)
        .replace('\'', '"');
  }
}
