package dev.skald.model.value;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import kotlin.Metadata;
import kotlin.metadata.Attributes;
import kotlin.metadata.KmClass;
import kotlin.metadata.KmClassifier;
import kotlin.metadata.KmProperty;
import kotlin.metadata.jvm.KotlinClassMetadata;
import org.jspecify.annotations.Nullable;

/** What Kotlin declares of a record, and Java's reflection does not show. */
public final class KotlinRecords {
  private static final ClassValue<Set<String>> NULLABLE =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> record) {
          try {
            return isKotlin(record) ? Library.nullablePropertiesOf(record) : Set.of();
          } catch (NoClassDefFoundError absent) {
            throw new IllegalArgumentException(
                record.getName()
                    + " is written in Kotlin. Add the dependency"
                    + " org.jetbrains.kotlin:kotlin-metadata-jvm, which tells its nullable fields",
                absent);
          }
        }
      };

  private KotlinRecords() {}

  public static boolean isKotlin(Class<?> type) {
    return Stream.of(type.getAnnotations())
        .anyMatch(found -> found.annotationType().getName().equals("kotlin.Metadata"));
  }

  /** Throws if its record has a property of a value class, which nothing may then read or show. */
  static boolean isNullable(RecordComponent component) {
    return NULLABLE.get(component.getDeclaringRecord()).contains(component.getName());
  }

  /** Only applications in Kotlin have the library, and load this class. */
  private static final class Library {
    static Set<String> nullablePropertiesOf(Class<?> record) {
      KmClass declared = declarationOf(record);
      List<KmProperty> properties = declared == null ? List.of() : declared.getProperties();
      properties =
          properties.stream().filter(each -> each.getReceiverParameterType() == null).toList();
      properties.forEach(property -> refuseValueClass(record, property));
      return properties.stream()
          .filter(property -> Attributes.isNullable(property.getReturnType()))
          .map(KmProperty::getName)
          .collect(toUnmodifiableSet());
    }

    /** The compiler leaves only its content, whose bits may mean anything and are never checked. */
    private static void refuseValueClass(Class<?> record, KmProperty property) {
      Class<?> type = classOf(property, record.getClassLoader());
      KmClass declared = type == null ? null : declarationOf(type);
      if (type == null || declared == null || !Attributes.isValue(declared)) {
        return;
      }
      for (RecordComponent component : record.getRecordComponents()) {
        if (component.getName().equals(property.getName()) && component.getType() != type) {
          throw new ValueClassException(
              "%s.%s can't be stored or sent: %s is a value class, of which the JVM keeps only a %s. Declare a plain type, such as Long, String or java.time.Duration"
                  .formatted(
                      record.getSimpleName(),
                      component.getName(),
                      type.getName(),
                      component.getType().getSimpleName()));
        }
      }
    }

    private static @Nullable Class<?> classOf(KmProperty property, ClassLoader loader) {
      if (!(property.getReturnType().getClassifier() instanceof KmClassifier.Class named)) {
        return null;
      }
      try {
        return Class.forName(named.getName().replace('.', '$').replace('/', '.'), false, loader);
      } catch (ClassNotFoundException builtIn) {
        return null;
      }
    }

    private static @Nullable KmClass declarationOf(Class<?> type) {
      Metadata metadata = type.getAnnotation(Metadata.class);
      return metadata != null
              && KotlinClassMetadata.readLenient(metadata) instanceof KotlinClassMetadata.Class read
          ? read.getKmClass()
          : null;
    }
  }
}
