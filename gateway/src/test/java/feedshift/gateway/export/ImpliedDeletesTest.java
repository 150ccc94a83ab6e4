package feedshift.gateway.export;

import static feedshift.gateway.Fixtures.LAYOUT;
import static feedshift.gateway.Fixtures.TIME;
import static feedshift.gateway.Fixtures.parse;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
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
  void anExportMarksJustTheErasedLinesWhoseDeletesItLacks() {
    byte[] range = events(erased(1, "") + erased(2, ""), true);
    ExportLines lines = new ExportLines(new ExportStamp.Start(0, "AAAA", TIME));

    String text =
        new String(lines.add(new ByteReader(range), offset -> offset > 0), UTF_8)
            + new String(lines.finish(), UTF_8);

    assertThat(text.lines().map(line -> parse(line).path("delete_lost").asBoolean(false)))
        .containsExactly(false, true);
    assertThat(events(text, true)).isEqualTo(range);
  }

  @Test
  void onlyAnErasedLineMaySayThatItsDeleteIsLost() {
    assertThatThrownBy(() -> events(IMPLIED.replace("}}", "},\"delete_lost\":true}"), true))
        .hasMessageContaining("delete_lost is not a field of the type delete");
    assertThatThrownBy(() -> events(erased(1, ",'delete_lost':1"), true))
        .hasMessageContaining("delete_lost must be true or false");
  }

  private static String erased(long id, String more) {
    return "{'id':%d,'actor':1,'time':%d,'type':'checkin','restaurant':7,'erased':'%s'%s}\n"
        .formatted(id, TIME, "0123456789abcdef", more)
        .replace('\'', '"');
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
