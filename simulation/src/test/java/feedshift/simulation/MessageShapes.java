package feedshift.simulation;

import feedshift.runtime.Method;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Describes calls and every type that they carry, one to a line. A type that has gained a field or
 * a constant at its end has a line that starts with its earlier one.
 */
final class MessageShapes {
  private final Set<String> lines = new TreeSet<>();
  private final Set<Class<?>> seen = new LinkedHashSet<>();

  private MessageShapes() {}

  /** Takes static fields that hold a {@link Method}. */
  static List<String> of(List<Field> methods) {
    MessageShapes shapes = new MessageShapes();
    for (Field field : methods) {
      Type[] types = ((ParameterizedType) field.getGenericType()).getActualTypeArguments();
      shapes.lines.add(
          "call %d %s -> %s;"
              .formatted(method(field).id(), shapes.name(types[0]), shapes.name(types[1])));
    }
    return new ArrayList<>(shapes.lines);
  }

  static Method<?, ?> method(Field field) {
    try {
      field.setAccessible(true);
      return (Method<?, ?>) field.get(null);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  private String name(Type type) {
    if (type instanceof ParameterizedType list) {
      return "List<" + name(list.getActualTypeArguments()[0]) + ">";
    }
    Class<?> raw = (Class<?>) type;
    String name = raw.getTypeName().replaceAll(".*\\.", "").replace('$', '.');
    if (seen.add(raw)) {
      describe(raw, name);
    }
    return name;
  }

  private void describe(Class<?> type, String name) {
    if (type.isRecord()) {
      lines.add(
          "record "
              + name
              + ":"
              + Arrays.stream(type.getRecordComponents())
                  .map(this::field)
                  .collect(Collectors.joining()));
    } else if (type.isEnum()) {
      lines.add(
          "enum "
              + name
              + ":"
              + Arrays.stream(type.getEnumConstants())
                  .map(constant -> " " + ((Enum<?>) constant).name() + ";")
                  .collect(Collectors.joining()));
    } else if (type.isSealed()) {
      for (Class<?> kind : type.getPermittedSubclasses()) {
        lines.add("kind of " + name + ": " + name(kind) + ";");
      }
    }
  }

  private String field(RecordComponent component) {
    boolean isOptional = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    return " %s%s %s;"
        .formatted(name(component.getGenericType()), isOptional ? "?" : "", component.getName());
  }
}
