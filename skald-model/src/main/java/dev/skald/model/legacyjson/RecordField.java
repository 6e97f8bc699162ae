package dev.skald.model.legacyjson;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.Added;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/**
 * A record's component, as its JSON has it.
 *
 * @param added the JSON in its {@link Added} annotation, if it has one
 */
record RecordField(String name, JavaType type, boolean nullable, @Nullable String added) {
  private static final Set<Class<?>> OPTIONALS =
      Set.of(Optional.class, OptionalInt.class, OptionalLong.class, OptionalDouble.class);

  private static final ClassValue<Map<String, String>> JSON_NAMES =
      new ClassValue<>() {
        @Override
        protected Map<String, String> computeValue(Class<?> record) {
          Map<String, String> names = new HashMap<>();
          for (RecordComponent component : record.getRecordComponents()) {
            JsonProperty renamed = component.getAccessor().getAnnotation(JsonProperty.class);
            boolean plain = renamed == null || renamed.value().isEmpty();
            names.put(component.getName(), plain ? component.getName() : renamed.value());
          }
          if (Annotations.customize(record)) { // It may have a naming strategy.
            Annotations.describe(record)
                .findProperties()
                .forEach(property -> names.replace(property.getInternalName(), property.getName()));
          }
          return names;
        }
      };

  static List<RecordField> of(JavaType record) {
    Map<String, String> names = jsonNames(record.getRawClass());
    return Stream.of(record.getRawClass().getRecordComponents())
        .map(
            component ->
                new RecordField(
                    names.getOrDefault(component.getName(), component.getName()),
                    OldReader.MAPPER
                        .getTypeFactory()
                        .resolveMemberType(component.getGenericType(), record.getBindings()),
                    component.getAnnotatedType().isAnnotationPresent(Nullable.class),
                    addedOf(component)))
        .toList();
  }

  /** Each component's name in JSON, by its name in Java. */
  static Map<String, String> jsonNames(Class<?> record) {
    return JSON_NAMES.get(record);
  }

  /** Whether a client may leave it out. */
  boolean optional() {
    return nullable || OPTIONALS.contains(type.getRawClass());
  }

  /** Kotlin puts the annotation on the field alone. */
  private static @Nullable String addedOf(RecordComponent component) {
    Stream<AnnotatedElement> fields =
        Stream.of(component.getDeclaringRecord().getDeclaredFields())
            .filter(field -> field.getName().equals(component.getName()))
            .map(AnnotatedElement.class::cast);
    return Stream.concat(Stream.of(component), fields)
        .flatMap(place -> Stream.ofNullable(place.getAnnotation(Added.class)))
        .map(Added::value)
        .findFirst()
        .orElse(null);
  }
}
