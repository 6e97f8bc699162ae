package dev.skald.model.value;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.lang.reflect.RecordComponent;
import java.util.Set;
import java.util.stream.Stream;
import kotlin.Metadata;
import kotlin.metadata.Attributes;
import kotlin.metadata.KmProperty;
import kotlin.metadata.jvm.KotlinClassMetadata;
import org.jspecify.annotations.Nullable;

/** Says which of a record's components are declared to take null, in Java or in Kotlin. */
public final class Nullability {
  private static final ClassValue<Set<String>> IN_KOTLIN =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> record) {
          if (Stream.of(record.getAnnotations())
              .noneMatch(found -> found.annotationType().getName().equals("kotlin.Metadata"))) {
            return Set.of();
          }
          try {
            return Kotlin.nullablePropertiesOf(record);
          } catch (NoClassDefFoundError absent) {
            throw new IllegalArgumentException(
                record.getName()
                    + " is written in Kotlin. Add the dependency"
                    + " org.jetbrains.kotlin:kotlin-metadata-jvm, which tells its nullable fields",
                absent);
          }
        }
      };

  private Nullability() {}

  public static boolean isNullable(RecordComponent component) {
    return component.getAnnotatedType().isAnnotationPresent(Nullable.class)
        || IN_KOTLIN.get(component.getDeclaringRecord()).contains(component.getName());
  }

  /** Only applications in Kotlin have the library, and load this class. */
  private static final class Kotlin {
    static Set<String> nullablePropertiesOf(Class<?> record) {
      var read = KotlinClassMetadata.readLenient(record.getAnnotation(Metadata.class));
      return ((KotlinClassMetadata.Class) read)
          .getKmClass().getProperties().stream()
              .filter(property -> property.getReceiverParameterType() == null)
              .filter(property -> Attributes.isNullable(property.getReturnType()))
              .map(KmProperty::getName)
              .collect(toUnmodifiableSet());
    }
  }
}
