package feedshift.gateway.export;

import static feedshift.gateway.Fixtures.LAYOUT;
import static feedshift.gateway.Fixtures.TIME;
import static feedshift.gateway.Fixtures.checkin;
import static feedshift.gateway.Fixtures.event;
import static feedshift.gateway.Fixtures.onPost;
import static feedshift.gateway.Fixtures.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import feedshift.core.event.ExportStamp;
import feedshift.gateway.http.Problem;
import feedshift.gateway.parse.EventParser;
import feedshift.runtime.ByteReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class EventParserTest {
  private static final String GOOD = checkin(1, 1);

  /** Each row changes one part of a valid check-in. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'id':1         | 'id':-1                                         | id
          'id':1         | 'id':1.5                                        | id
          'id':1         | 'id':1e-999999999                               | id
          'id':1         | 'id':1e99999999999                              | id
          'id':1         | 'id':1e3                                        | id
          'id':1         | 'id':9223372036854775808                        | id
          'id':1         | 'id':'18446744073709551617'                     | id
          'id':1         | 'id':''                                         | id
          'id':1         | 'id':'+1'                                       | id
          'id':1         | 'id':null                                       | id
          'id':1         | 'id':1,'id':1                                   | id
          'id':1         | 'id':1,'colour':null                            | colour
          'actor':1      | 'actor':[1]                                     | actor
          1600000000001  | 1600000000                                      | time
          1600000000001  | 1600000000001000                                | time
          1600000000001  | 1.6e12                                          | time
          1600000000001  | 1600000000.001                                  | time
          1600000000001  | '2020-01-01 00:00:00+0'                         | time
          1600000000001  | '2020-01-01T00:00:00'                           | time
          1600000000001  | '2020-02-30T00:00:00Z'                          | time
          1600000000001  | '2020-01-01T00:00Z'                             | time
          1600000000001  | '2000-01-01T00:00:00+00:01'                     | time
          'checkin'      | 'CHECKIN'                                       | type
          'checkin'      | null                                            | type
          'checkin'      | 'checkin','rating':3                            | rating
          'checkin'      | 'checkin','text':5                              | text
          'checkin'      | 'checkin','text':'a\\ud800'                     | text
          'checkin'      | 'checkin','text':'\\udc00\\ud800'               | text
          'checkin'      | 'photo'                                         | url
          'checkin'      | 'review','rating':5                             | text
          'checkin'      | 'review','text':'','rating':6                   | rating
          'checkin'      | 'review','text':'','rating':'5'                 | rating
          'checkin'      | 'review','text':'','rating':4.5                 | rating
          'checkin'      | 'checkin','text':null,'text':'a'                | text
          'checkin','restaurant':7 | 'like','post':{'author':2,'id':null}  | post.id
          'checkin','restaurant':7 | 'like','post':{'id':null,'id':2}      | post.id
          'checkin','restaurant':7 | 'like','post':{'author':null,'id':null} | post
          'checkin'      | 'follow','user':2                               | restaurant
          'checkin','restaurant':7 | 'follow','user':'1'                   | user
          'checkin','restaurant':7 | 'delete','post':{'author':2,'id':1}   | post
          'checkin','restaurant':7 | 'like','post':'2:1'                   | post
          'checkin','restaurant':7 | 'like','post':{'author':2}            | post.id
          'checkin','restaurant':7 | 'like','post':{'id':2,'id':2}         | post.id
          'checkin','restaurant':7 | 'like','post':{'author':2,'id':1,'x':1} | post.x
          """)
  void aBadEventIsNamedByPositionAndField(String part, String replacement, String field) {
    String bad = GOOD.replace(part.replace('\'', '"'), replacement.replace('\'', '"'));
    JsonNode problem = problem(utf8(GOOD + "\n\n" + bad), true);
    assertThat(
            List.of(
                problem.get("status").intValue(),
                problem.get("position").intValue(),
                problem.get("field").asString()))
        .containsExactly(400, 1, field);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "E x", "E E", "E\nE", "[E", "[E,]", "[E]]", "[[E]]", "[E,null]", "7"})
  void aBadDocumentIsRefused(String shape) {
    assertThat(problem(utf8(shape.replace("E", GOOD)), false).get("status").intValue())
        .isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"EE", "E,\nE", "[E]", "E\n{", "E\nx"})
  void badLinesAreRefused(String shape) {
    assertThat(problem(utf8(shape.replace("E", GOOD)), true).get("status").intValue())
        .isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\u00ff", "\u00c0\u0080", "\u00ed\u00a0\u0080", "\u00f4\u0090\u0080\u0080"})
  void bytesThatAreNotUtf8AreTracedToTheirField(String latin1) {
    String body =
        "[" + GOOD + "," + event(1, 2, "checkin", "'restaurant':7,'text':'" + latin1 + "'") + "]";
    assertThat(problem(body.getBytes(StandardCharsets.ISO_8859_1), false).get("detail").asString())
        .startsWith("event 1: text is not UTF-8");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1600000000001",
        "1600000000001.999000",
        "1.600000000001e12",
        "'2020-09-13 12:26:40.001+00'",
        "'2020-09-13T06:56:40.001-0530'",
        "'2020-09-13T12:26:40.001Z'",
        "'2020-09-13t12:26:40.001999999999z'",
        "'2020-09-13 17:56:40.001+05:30'",
        "'2020-09-12T13:26:40.001-23:00'"
      })
  void spellingDoesNotChangeContent(String time) {
    String body =
        "\ufeff\r\n{'text':null, 'restaurant':'07','type':'checkin','actor':'1','id':1,'time':"
            + time
            + "}\r\n \r\n";
    assertThat(bytes(utf8(body.replace('\'', '"')))).isEqualTo(bytes(utf8(GOOD)));
  }

  @Test
  void floatsAndNullsMeanWhatTheySay() {
    String written =
        "{'id':9007199254740991.0,'actor':1.0,'time':1600000000001.0,'type':'review','restaurant':7.0,'rating':5.0,'text':'','url':null,'post':{'author':null,'id':null},'user':null}";
    String meant =
        "{'id':9007199254740991,'actor':1,'time':1600000000001,'type':'review','restaurant':7,'rating':5,'text':''}";
    assertThat(bytes(utf8(written.replace('\'', '"'))))
        .isEqualTo(bytes(utf8(meant.replace('\'', '"'))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"9007199254740992.0", "1.2345678901234568e+18", "1.23457e+06", "1e19"})
  void anIdThatAFloatMayHaveRoundedIsRefusedByName(String id) {
    byte[] body = utf8(GOOD.replace("\"restaurant\":7", "\"restaurant\":" + id));
    assertThat(problem(body, true).get("detail").asString())
        .startsWith("event 0: restaurant is " + id + ", a float that may have been rounded");
  }

  @Test
  void fieldNamesAreNotKept() {
    long before = heapInUse();
    for (int i = 0; i < 3000; i++) {
      byte[] body = utf8("{\"" + i + "x".repeat(49_990) + "\":1}");
      assertThat(problem(body, true).get("detail").asString()).endsWith("is not a known field");
    }
    assertThat(heapInUse() - before).isLessThan(30 << 20);
  }

  private static long heapInUse() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  @Test
  void limitsAreExact() {
    assertThat(EventParser.parse(utf8(checkin(1, 86_400_000)), true, LAYOUT, TIME).future())
        .isNull();
    assertThat(EventParser.parse(utf8(checkin(1, 86_400_001)), true, LAYOUT, TIME).future())
        .isNotNull();
    assertThat(EventParser.parse(utf8("[]"), false, LAYOUT, TIME).size()).isZero();
    assertThat(EventParser.parse(utf8((GOOD + "\n").repeat(10_000)), true, LAYOUT, TIME).size())
        .isEqualTo(10_000);
    assertThat(problem(utf8((GOOD + "\n").repeat(10_001)), true).get("status").intValue())
        .isEqualTo(413);
    String text = "\ud83d\ude00".repeat(8192);
    assertThat(
            bytes(
                utf8(event(Long.MAX_VALUE, 1, "checkin", "'restaurant':7,'text':'" + text + "'"))))
        .hasSizeGreaterThan(32 * 1024);
    assertThat(
            problem(utf8(event(1, 1, "checkin", "'restaurant':7,'text':'a" + text + "'")), true)
                .get("field")
                .asString())
        .isEqualTo("text");
  }

  @Test
  void aDamagedBodyIsRefusedOrSurvivesAnExport() {
    Random random = new Random(4);
    List<String> seeds =
        List.of(
            onPost(1, 2, "edit", 1, 1),
            onPost(1, 2, "like", 3, 1),
            event(1, 1, "unfollow", "'user':2"),
            event(1, 1, "photo", "'restaurant':7,'url':'u\u00e9\\t','text':'x'"),
            event(1, 1, "review", "'restaurant':7,'rating':1,'text':'y'"));
    int accepted = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] body = utf8(seeds.get(round % seeds.size()));
      body[random.nextInt(body.length)] = (byte) random.nextInt(256);
      byte[] events;
      try {
        events = bytes(body);
      } catch (Problem problem) {
        assertThat(document(problem).get("status").intValue()).isEqualTo(400);
        continue;
      }
      ExportLines export = new ExportLines(new ExportStamp.Start(0, "AAAA", TIME));
      String lines =
          new String(export.add(new ByteReader(events), _ -> false), StandardCharsets.UTF_8)
              + new String(export.finish(), StandardCharsets.UTF_8);
      assertThat(bytes(utf8(lines))).isEqualTo(events);
      accepted++;
    }
    assertThat(accepted).isBetween(100, 10_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void namesTheLaterEventsWithTheSameFault(boolean lines) {
    String bad = event(1, 2, "like", "'post':{'author':-1,'id':[{}]}");
    String otherwiseBad = event(1, 3, "follow", "'user':1");
    List<String> events = List.of(GOOD, bad, GOOD, otherwiseBad, bad, bad, GOOD, "{", bad);

    JsonNode problem = problem(utf8(lines ? String.join("\n", events) : events.toString()), lines);

    assertThat(problem.get("detail").asString()).startsWith("event 1: post.author");
    assertThat(problem.path("also").toString()).isEqualTo("[4,5]");
    assertThat(problem(utf8(bad), lines).has("also")).isFalse();
  }

  private static byte[] bytes(byte[] lines) {
    return EventParser.parse(lines, true, LAYOUT, TIME).parts().getFirst().events().toArray();
  }

  private static JsonNode problem(byte[] body, boolean lines) {
    return document(
        catchThrowableOfType(Problem.class, () -> EventParser.parse(body, lines, LAYOUT, TIME)));
  }

  private static JsonNode document(Problem problem) {
    return parse(StandardCharsets.UTF_8.decode(problem.toResponse().body()).toString());
  }

  private static byte[] utf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
