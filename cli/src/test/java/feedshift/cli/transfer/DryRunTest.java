package feedshift.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.cli.console.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code import --check} says about single events. */
class DryRunTest {
  private static final long NOW = 1_767_225_600_000L;
  private static final long IMPLIED_TIME = 946_684_800_410L;
  private static final String CHECKIN = "'type':'checkin','restaurant':7";
  private static final String ERASED = CHECKIN + ",'erased':'0123456789abcdef'";
  private static final String DELETE = "'type':'delete','post':{'author':1,'id':1}";

  @TempDir Path temp;

  @Test
  void everyInvalidEventIsNamedWithItsCause() throws IOException {
    assertThat(
            refusals(
                false,
                own(1, NOW, CHECKIN),
                own(2, NOW, "'type':'review','restaurant':7,'rating':6,'text':''"),
                own(3, NOW / 1000, CHECKIN),
                own(4, NOW + 86_400_001, CHECKIN),
                own(5, NOW, CHECKIN + ",'caption':'x'"),
                own(6, NOW, "'type':'follow','user':1"),
                own(7, NOW, CHECKIN + ",")))
        .zipSatisfy(
            List.of(
                "line 2: rating must be",
                "line 3: time is before the year 2000",
                "line 4: time is more than 24 hours ahead",
                "line 5: caption is not a known field",
                "line 6: user must not be the actor",
                "line 7: is not valid JSON",
                "an import would refuse 6 of the 7 events"),
            (refusal, start) -> assertThat(refusal).startsWith(start));
  }

  @Test
  void anotherContentOfAnIdentityIsNamedButARepeatIsNot() throws IOException {
    assertThat(
            refusals(
                false,
                own(1, NOW, CHECKIN),
                own(1, NOW, CHECKIN.replace("7", "'7'")),
                own(1, NOW, "'type':'follow','user':2"),
                exported(1, NOW + 1, CHECKIN)))
        .containsExactly(
            "line 3: its (actor, id) is that of line 1, with other content",
            "line 4: its (actor, id) is that of line 1, with other content",
            "an import would refuse 2 of the 4 events");
  }

  @Test
  void anExportMayHaveAnyTimeAndUpTo16Rivals() throws IOException {
    String[] rivals =
        IntStream.range(0, 17)
            .mapToObj(rival -> exported(1, 2 * NOW + rival, CHECKIN))
            .toArray(String[]::new);
    assertThat(refusals(false, rivals)).hasSize(2).first().asString().startsWith("line 17:");
  }

  @Test
  void anErasedEventNeedsItsDelete() throws IOException {
    String erased = exported(1, NOW, ERASED);
    assertThat(refusals(false, erased)).first().asString().contains("needs its post's delete");
    assertThat(refusals(true, erased)).isEmpty();
    assertThat(refusals(false, erased, exported(2, NOW, DELETE))).isEmpty();
    assertThat(refusals(false, erased, exported(2, NOW, "'type':'close'"))).isEmpty();
    assertThat(refusals(false, erased, exported(1, IMPLIED_TIME, DELETE))).isEmpty();
    assertThat(refusals(false, exported(1, NOW, ERASED + ",'delete_lost':true"))).isEmpty();
  }

  private List<String> refusals(boolean goesOn, String... lines) throws IOException {
    Path file = Files.write(temp.resolve("events"), List.of(lines));
    List<String> said = new ArrayList<>();
    try (DryRun dryRun = new DryRun(NOW, goesOn, said::add)) {
      dryRun.requireNoneRefused(EventBatches.scan(List.of(file), false, dryRun::note).events());
    } catch (Failure refused) {
      said.add(String.valueOf(refused.getMessage()));
    }
    return said;
  }

  private static String own(long id, long time, String rest) {
    return "{'id':%d,'actor':1,'time':%d,%s}".formatted(id, time, rest).replace('\'', '"');
  }

  private static String exported(long id, long time, String rest) {
    return "{'id':'%d','actor':'1','time':%d,%s }".formatted(id, time, rest).replace('\'', '"');
  }
}
