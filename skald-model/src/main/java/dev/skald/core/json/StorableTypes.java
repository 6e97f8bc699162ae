package dev.skald.core.json;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;

/**
 * Finds, from a type alone, the parts that JSON could never fill again. What only a value can show
 * is left to {@link RoundTrip}.
 */
final class StorableTypes {
  private final Set<JavaType> seen = new HashSet<>();

  private StorableTypes() {}

  static void require(JavaType type) {
    new StorableTypes().visit(type, type.getRawClass().getSimpleName(), 0);
  }

  private void visit(JavaType type, String place, int depth) {
    Class<?> raw = type.getRawClass();
    // A generic record can nest its own type argument without end.
    if (depth > Mappers.MAX_CLIENT_DEPTH || !seen.add(type)) {
      return;
    }
    if (type.isContainerType() || type.isReferenceType()) {
      Class<?> key = type.isMapLikeType() ? type.getKeyType().getRawClass() : String.class;
      if (key.isRecord() && !Annotations.any(key) && !isMadeFromText(key)) {
        throw unstorable(place, "a map's keys are text in JSON, so use a String or a list");
      }
      visit(type.getContentType(), place, depth + 1);
    } else if (raw.isRecord()) {
      visitFields(type, depth);
    } else if (isAbstract(raw)) {
      if (!Annotations.any(raw)) {
        throw unstorable(
            place,
            "its JSON would not say which kind of %s it is, so use a record or annotate %s with @JsonTypeInfo(use = Id.SIMPLE_NAME)"
                .formatted(raw.getSimpleName(), raw.getName()));
      }
      if (raw.isSealed() && !Annotations.customize(raw)) {
        for (Class<?> kind : raw.getPermittedSubclasses()) {
          visit(Mappers.STORE.constructType(kind), kind.getSimpleName(), depth + 1);
        }
      }
    }
  }

  private void visitFields(JavaType type, int depth) {
    Class<?> raw = type.getRawClass();
    boolean ownForm = Annotations.customize(raw);
    RecordComponent[] components = raw.getRecordComponents();
    List<RecordField> fields = RecordField.of(type);
    for (int i = 0; i < components.length; i++) {
      RecordField field = fields.get(i);
      String place = raw.getSimpleName() + "." + components[i].getName();
      Method accessor = components[i].getAccessor();
      if (field.added() != null) {
        try {
          Mappers.STORE.readValue(field.added(), field.type());
        } catch (JacksonException e) {
          throw unstorable(place, "the text in @Added must be the JSON of such a value");
        }
      }
      if (!ownForm
          && Annotations.on(accessor).allMatch(a -> Annotations.renames(a, accessor, raw))) {
        visit(field.type(), place, depth + 1);
      }
    }
  }

  /** Jackson has its own readers for many of the JDK's abstract types, and for its trees. */
  private static boolean isAbstract(Class<?> type) {
    return Modifier.isAbstract(type.getModifiers())
        && !type.isPrimitive()
        && !type.isEnum()
        && !Annotations.isJdk(type)
        && !JsonNode.class.isAssignableFrom(type);
  }

  private static boolean isMadeFromText(Class<?> record) {
    return List.of(record.getDeclaredConstructors()).stream()
            .anyMatch(made -> List.of(made.getParameterTypes()).equals(List.of(String.class)))
        || List.of(record.getDeclaredMethods()).stream()
            .anyMatch(method -> Set.of("valueOf", "fromString").contains(method.getName()));
  }

  private static IllegalArgumentException unstorable(String place, String why) {
    return new IllegalArgumentException(place + " can't be stored: " + why);
  }
}
