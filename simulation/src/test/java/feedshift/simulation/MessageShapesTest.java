package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import feedshift.core.ControlApi;
import feedshift.core.ControlApi.VisibleQuery;
import feedshift.core.Cut;
import feedshift.runtime.Codec;
import feedshift.runtime.Method;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Nodes of earlier releases must go on understanding what today's nodes send. */
public class MessageShapesTest {
  private static final Path RECORDED = Path.of("src/test/resources/messages");

  /** Release 0.2.0 warms its code with these calls, and does without if they are refused. */
  private static final String RETIRED = "(call 7[012] |record StoreApi.Sample).*";

  private static final List<Field> METHODS =
      new ClassFileImporter()
              .withImportOption(new ImportOption.DoNotIncludeTests())
              .importPackages("feedshift")
              .stream()
              .flatMap(type -> type.getFields().stream())
              .filter(field -> field.getRawType().isEquivalentTo(Method.class))
              .filter(field -> field.getModifiers().contains(JavaModifier.STATIC))
              .map(JavaField::reflect)
              .toList();

  /** The file was made from the classes of release 0.1.0. */
  @Test
  void theCallsThatReachTheFirstReleaseHaveNotChanged() throws IOException {
    List<Field> shared =
        METHODS.stream().filter(field -> MessageShapes.method(field).inVersion1() != null).toList();
    assertThat(MessageShapes.of(shared))
        .map(line -> line.replace("Cut? raiseTo; long lineage;", "Cut? raiseTo;"))
        .containsExactlyElementsOf(Files.readAllLines(RECORDED.resolve("version-1.txt")));
  }

  public record FirstVisibleQuery(long known, @Nullable Cut raiseTo) {}

  @Test
  void theFirstReleaseAndTodaysReadEachOthersVisibleQuery() {
    Codec<FirstVisibleQuery> first = Codec.of(FirstVisibleQuery.class);
    Codec<VisibleQuery> today = ControlApi.VISIBLE.inVersion1().request();
    assertThat(today.decode(first.encode(new FirstVisibleQuery(7, null))))
        .isEqualTo(new VisibleQuery(7, null, 0));
    assertThat(first.decode(today.encode(new VisibleQuery(7, null, 0))))
        .isEqualTo(new FirstVisibleQuery(7, null));
  }

  /** Before a release, {@code -Dmessages.record} records today's shapes. */
  @Test
  void releasedMessagesHaveAtMostGainedFields() throws IOException {
    Path file = RECORDED.resolve("version-2.txt");
    List<String> today = MessageShapes.of(METHODS);
    if (Boolean.getBoolean("messages.record")) {
      Files.write(file, today);
    }
    assertThat(Files.readAllLines(file))
        .isNotEmpty()
        .filteredOn(released -> !released.matches(RETIRED))
        .filteredOn(released -> today.stream().noneMatch(line -> line.startsWith(released)))
        .as("shapes that were changed or removed; docs/formats/wire.md says what may change")
        .isEmpty();
  }

  @Test
  void noTwoCallsShareAnId() {
    assertThat(METHODS.stream().map(field -> MessageShapes.method(field).id()))
        .hasSizeGreaterThan(40)
        .doesNotHaveDuplicates();
  }
}
