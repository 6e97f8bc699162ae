package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.type.TypeBindings;

/**
 * Finds, from a type alone, the parts that JSON could never fill again. What only a value can show
 * is left to {@link RoundTrip}.
 */
public final class StorableTypes {
  private final Set<JavaType> seen = new HashSet<>();

  private StorableTypes() {}

  static void require(JavaType type) {
    new StorableTypes().visit(type, type.getRawClass().getSimpleName(), 0);
  }

  /**
   * Only a whole stored value carries a version, so a record inside another would be misread.
   *
   * @throws IllegalArgumentException if {@code whole} has room for one of {@code migrated}
   */
  public static void requireNoneInside(JavaType whole, Set<Class<?>> migrated) {
    if (!migrated.isEmpty()) {
      new StorableTypes().visitParts(whole, whole, migrated, 0);
    }
  }

  private void visitParts(JavaType type, JavaType whole, Set<Class<?>> migrated, int depth) {
    for (JavaType part : partsOf(type)) {
      if (migrated.contains(part.getRawClass())) {
        throw new IllegalArgumentException(migratedInside(part.getRawClass(), whole));
      }
      if (depth < JsonMappers.MAX_CLIENT_DEPTH && seen.add(part)) {
        visitParts(part, whole, migrated, depth + 1);
      }
    }
  }

  /** The types of its keys, items and fields, and its declared subtypes. */
  private static List<JavaType> partsOf(JavaType type) {
    Class<?> raw = type.getRawClass();
    List<JavaType> parts = new ArrayList<>();
    Stream.of(type.getKeyType(), type.getContentType())
        .filter(Objects::nonNull)
        .forEach(parts::add);
    if (!parts.isEmpty() || Annotations.isJdk(raw) || raw.isEnum() || isTree(raw)) {
      return parts;
    }
    for (Field field : Fields.stored(raw)) {
      TypeBindings bindings = type.findSuperType(field.getDeclaringClass()).getBindings();
      parts.add(Mappers.STORE.getTypeFactory().resolveMemberType(field.getGenericType(), bindings));
      parts.addAll(subtypes(field.getAnnotation(JsonSubTypes.class), Object.class));
    }
    if (raw.isSealed()) {
      Stream.of(raw.getPermittedSubclasses()).map(Mappers.STORE::constructType).forEach(parts::add);
    }
    parts.addAll(subtypes(Annotations.ofClass(raw, JsonSubTypes.class), raw));
    return parts;
  }

  /** A class inherits the list that it is on, so only its own subtypes count. */
  private static List<JavaType> subtypes(@Nullable JsonSubTypes listed, Class<?> of) {
    return Stream.ofNullable(listed)
        .flatMap(list -> Stream.of(list.value()))
        .<Class<?>>map(JsonSubTypes.Type::value)
        .filter(kind -> kind != of && of.isAssignableFrom(kind))
        .map(Mappers.STORE::constructType)
        .toList();
  }

  static String migratedInside(Class<?> record, JavaType whole) {
    return "%s has a migration, but is also stored inside %s, where it would not be applied. Migrate the whole value instead."
        .formatted(record.getName(), whole.getRawClass().getName());
  }

  /**
   * A record's version is a field of its JSON, so that must be an object. What a serializer of its
   * own writes shows only in a value.
   */
  public static void requireRoomForVersion(Class<?> record) {
    JsonFormat format = Annotations.ofClass(record, JsonFormat.class);
    JsonTypeInfo tag = Annotations.ofClass(record, JsonTypeInfo.class);
    AnnotatedMember value = Annotations.describe(record).findJsonValueAccessor();
    if ((format != null && format.shape() == JsonFormat.Shape.ARRAY)
        || (tag != null && tag.include() == JsonTypeInfo.As.WRAPPER_ARRAY)
        || (value != null && !mayBeObject(value.getType()))) {
      throw new IllegalArgumentException(
          record.getName()
              + " has a migration, so it must be written as a JSON object, to carry its version."
              + " Give it plain fields; only the old type need keep the old form.");
    }
  }

  private static boolean mayBeObject(JavaType type) {
    return type.isMapLikeType() || type.isRecordType() || isTree(type.getRawClass());
  }

  private static boolean isTree(Class<?> type) {
    return JsonNode.class.isAssignableFrom(type);
  }

  private void visit(JavaType type, String place, int depth) {
    Class<?> raw = type.getRawClass();
    // A generic record can nest its own type argument without end.
    if (depth > JsonMappers.MAX_CLIENT_DEPTH || !seen.add(type)) {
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
        Omission omission =
            Omission.of(
                field,
                accessor.getAnnotation(JsonInclude.class),
                Annotations.ofClass(raw, JsonInclude.class));
        String omitted = field.type().isPrimitive() ? "0|0\\.0|false" : "null";
        if (omission == Omission.OF_A_VALUE && !field.added().matches(omitted)) {
          throw unstorable(
              place,
              "@JsonInclude omits one of its values, which would be read as the one in @Added, so annotate the field with @JsonInclude(ALWAYS)");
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
        && !isTree(type);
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
