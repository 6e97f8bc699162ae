package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.type.ResolvedRecursiveType;

/**
 * Lists the fields of each record inside a type that has a {@code @JsonInclude}. Unlike a {@link
 * Shape}, it looks behind any annotation. A field is named after the field that holds its record,
 * and not by its whole path, so that a recursive type has an end.
 */
public final class OmissibleFields {
  private record Place(String holder, Class<?> type) {}

  private final SortedSet<String> found = new TreeSet<>();
  private final Set<Place> visited = new HashSet<>();

  private OmissibleFields() {}

  public static SortedSet<String> of(JavaType type) {
    OmissibleFields fields = new OmissibleFields();
    fields.add(type, "");
    return fields.found;
  }

  /** Whether any of the application's classes inside {@code type}, but for enums, is such. */
  static boolean anyClassIn(JavaType type, Predicate<Class<?>> such) {
    OmissibleFields fields = new OmissibleFields();
    fields.add(type, "");
    try {
      return fields.visited.stream().map(Place::type).anyMatch(such);
    } catch (LinkageError | TypeNotPresentException lacksADependency) {
      return true;
    }
  }

  private void add(JavaType type, String holder) {
    Class<?> raw = type.getRawClass();
    if (type.isArrayType()) {
      add(type.getContentType(), holder);
    }
    if (!type.isEnumType() && !(type instanceof ResolvedRecursiveType)) {
      type.getBindings().getTypeParameters().forEach(argument -> add(argument, holder));
    }
    if (raw.isArray()
        || raw.isEnum()
        || Annotations.isJdk(raw)
        || !visited.add(new Place(holder, raw))) {
      return;
    }
    try {
      addParts(type, holder);
    } catch (LinkageError | TypeNotPresentException lacksADependency) {
      // Nor can Jackson look inside it, so only a serializer of the application's writes it.
    }
  }

  private void addParts(JavaType type, String holder) {
    Class<?> raw = type.getRawClass();
    if (raw.isRecord() && Annotations.all(raw).anyMatch(JsonInclude.class::isInstance)) {
      RecordField.of(type).forEach(field -> found.add(Shape.path(holder, field.name())));
    }
    for (Field field : Fields.stored(raw)) {
      add(Mappers.STORE.constructType(field.getGenericType()), field.getName());
    }
    subtypes(raw).forEach(sub -> add(Mappers.STORE.constructType(sub), sub.getSimpleName()));
  }

  private static Stream<Class<?>> subtypes(Class<?> type) {
    return Stream.concat(
        type.isSealed() ? Stream.of(type.getPermittedSubclasses()) : Stream.empty(),
        Annotations.all(type)
            .filter(JsonSubTypes.class::isInstance)
            .flatMap(listed -> Stream.of(((JsonSubTypes) listed).value()))
            .map(JsonSubTypes.Type::value));
  }
}
