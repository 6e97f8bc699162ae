package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.Added;
import dev.skald.api.Unknown;
import dev.skald.model.value.Nullability;
import dev.skald.model.value.TypeResolver;
import java.lang.reflect.RecordComponent;
import java.util.Comparator;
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
public record RecordField(String name, JavaType type, boolean nullable, @Nullable String added) {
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
            Annotations.describe(Json.type(record))
                .findProperties()
                .forEach(property -> names.replace(property.getInternalName(), property.getName()));
          }
          return names;
        }
      };

  /** Its components, but for an {@link Unknown}, which clients never see. */
  public static List<RecordField> of(JavaType record) {
    Map<String, String> names = jsonNames(record.getRawClass());
    return Stream.of(record.getRawClass().getRecordComponents())
        .filter(component -> component.getType() != Unknown.class)
        .map(
            component ->
                new RecordField(
                    names.getOrDefault(component.getName(), component.getName()),
                    JsonMappers.PLAIN
                        .getTypeFactory()
                        .resolveMemberType(component.getGenericType(), record.getBindings()),
                    Nullability.isNullable(component),
                    TypeResolver.addedOf(component)))
        .toList();
  }

  /** The properties that its annotated methods add to its JSON. */
  public static List<RecordField> derivedOf(JavaType record) {
    Map<String, String> components = jsonNames(record.getRawClass());
    return Annotations.describe(record).findProperties().stream()
        .filter(property -> property.hasGetter() && !components.containsValue(property.getName()))
        .map(
            property ->
                new RecordField(
                    property.getName(),
                    property.getGetter().getType(),
                    property
                        .getGetter()
                        .getAnnotated()
                        .getAnnotatedReturnType()
                        .isAnnotationPresent(Nullable.class),
                    null))
        .sorted(Comparator.comparing(RecordField::name))
        .toList();
  }

  /** Each component's name in JSON, by its name in Java. */
  static Map<String, String> jsonNames(Class<?> record) {
    return JSON_NAMES.get(record);
  }

  /** The other names by which a client may send it. */
  public List<String> aliasesIn(Class<?> record) {
    return Stream.of(record.getRecordComponents())
        .filter(component -> name.equals(jsonNames(record).get(component.getName())))
        .flatMap(
            component -> Stream.ofNullable(component.getAccessor().getAnnotation(JsonAlias.class)))
        .flatMap(aliases -> Stream.of(aliases.value()))
        .toList();
  }

  /** Whether a client may leave it out. */
  public boolean optional() {
    return nullable || isOptionalClass();
  }

  boolean isOptionalClass() {
    return OPTIONALS.contains(type.getRawClass());
  }
}
