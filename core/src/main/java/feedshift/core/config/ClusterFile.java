package feedshift.core.config;

import feedshift.runtime.NewerFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.type.LogicalType;

/** A {@link ClusterConfig} as a JSON file that only its owner can read. */
public final class ClusterFile {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(
              EnumFeature.READ_ENUMS_USING_TO_STRING,
              EnumFeature.WRITE_ENUMS_USING_TO_STRING,
              EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .withCoercionConfig(
              LogicalType.Integer,
              it -> it.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .changeDefaultPropertyInclusion(it ->
              it.withValueInclusion(com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL))
          .build();

  private static final Pattern REPEATED_KEY = Pattern.compile("Duplicate [\\w ]+ ['\"](\\w+)['\"]");

  private ClusterFile() {}

  /** A cluster that cannot work as described. The message is one line for an operator. */
  public static class Invalid extends RuntimeException {
    public Invalid(String message) {
      super(message);
    }
  }

  /** The file will become usable as it is, such as when the clock has been set. */
  public static final class NotYetValid extends Invalid {
    public NotYetValid(String message) {
      super(message);
    }
  }

  /** Reads and validates a file. Throws {@link Invalid} or {@link NewerFormat}. */
  public static ClusterConfig read(Path file) {
    try {
      JsonNode tree = JSON.readTree(Files.readAllBytes(file));
      if (!tree.path("format").isInt()) {
        throw new Invalid("not a cluster file, since it has no format number");
      }
      NewerFormat.check(file.toString(), tree.path("format").asInt(), ClusterConfig.FORMAT);
      ClusterConfig config = JSON.treeToValue(tree, ClusterConfig.class);
      ClusterRules.check(config);
      return config;
    } catch (Invalid e) {
      throw new Invalid(file + ": " + e.getMessage());
    } catch (JacksonException e) {
      throw new Invalid(file + ": " + describe(e));
    } catch (NoSuchFileException e) {
      throw new Invalid(file + " does not exist");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }

  /** Validates, and replaces the file atomically and durably. */
  public static void write(Path file, ClusterConfig config) {
    check(config);
    PrivateFiles.replace(file, JSON.writeValueAsString(config) + "\n");
  }

  /** Throws {@link Invalid} unless the cluster can work as described. */
  public static void check(ClusterConfig config) {
    ClusterRules.check(config);
  }

  /** Tells versions of a file apart, and gives none of its secrets away. */
  public static long digest(ClusterConfig config) {
    try {
      return ByteBuffer.wrap(
              MessageDigest.getInstance("SHA-256").digest(JSON.writeValueAsBytes(config)))
          .getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Jackson's own messages name Java classes and may quote secrets. */
  private static String describe(JacksonException e) {
    if (e.getPath().isEmpty() && !(e instanceof DatabindException)) {
      Matcher repeat = REPEATED_KEY.matcher(e.getOriginalMessage());
      return (repeat.lookingAt() ? repeat.group(1) + " is given twice," : "not valid JSON")
          + (e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr());
    }
    String field =
        e.getPath().stream()
            .map(step ->
                step.getPropertyName() == null
                    ? "[" + step.getIndex() + "]"
                    : "." + step.getPropertyName())
            .collect(Collectors.joining())
            .replaceFirst("^\\.", "");
    return switch (e) {
      case UnrecognizedPropertyException _ -> "unknown field " + field;
      case InvalidFormatException bad when bad.getTargetType().isEnum() ->
          field + " must be one of " + Arrays.toString(bad.getTargetType().getEnumConstants());
      case InvalidFormatException bad when bad.getValue() instanceof Double ->
          field + " must be a whole number";
      default -> field + " has the wrong type";
    };
  }
}
