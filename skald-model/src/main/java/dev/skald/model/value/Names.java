package dev.skald.model.value;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.lang.annotation.Annotation;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategy;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.util.ClassUtil;

/** The only annotations of Jackson's that storage honours: names and tags. */
public final class Names {
  /** The field that holds a choice's tag. */
  static final String TAG = "@type";

  /** Finds annotations as Jackson does, so also in supertypes and in bundles. */
  static final JsonMapper JACKSON = JsonMapper.shared();

  private final AnnotatedClass annotated;

  public Names(Class<?> type) {
    annotated =
        JACKSON
            .serializationConfig()
            .classIntrospectorInstance()
            .introspectClassAnnotations(JACKSON.constructType(type));
  }

  boolean isIgnored(RecordComponent component) {
    JsonIgnore ignore = find(component, JsonIgnore.class);
    return ignore != null && ignore.value();
  }

  /** Whether an annotation tells Jackson which class to read, where its declared type does not. */
  boolean narrowsType(RecordComponent component) {
    JsonDeserialize reader = find(component, JsonDeserialize.class);
    boolean onlyPicksContainer =
        reader != null
            && reader.contentAs() == Void.class
            && (Containers.isMap(reader.as()) || Containers.isCollection(reader.as()));
    return (reader != null && !onlyPicksContainer) || find(component, JsonTypeInfo.class) != null;
  }

  public String of(RecordComponent component) {
    JsonProperty property = find(component, JsonProperty.class);
    if (property != null && !property.value().isEmpty()) {
      return property.value();
    }
    JsonNaming naming = annotated.getAnnotation(JsonNaming.class);
    return naming == null || naming.value() == PropertyNamingStrategy.class
        ? component.getName()
        : ClassUtil.createInstance(naming.value(), true)
            .nameForGetterMethod(
                JACKSON.serializationConfig(), accessor(component), component.getName());
  }

  public static String of(Enum<?> constant) {
    try {
      JsonProperty property =
          constant.getDeclaringClass().getField(constant.name()).getAnnotation(JsonProperty.class);
      return property == null || property.value().isEmpty() ? constant.name() : property.value();
    } catch (NoSuchFieldException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** What it is called as a member of a choice. */
  String tag() {
    Class<?> type = annotated.getRawType();
    JsonTypeName own = type.getAnnotation(JsonTypeName.class);
    return listed()
        .filter(entry -> entry.value() == type)
        .flatMap(entry -> Stream.concat(Stream.of(entry.name()), Stream.of(entry.names())))
        .filter(name -> !name.isEmpty())
        .findFirst()
        .orElse(own == null || own.value().isEmpty() ? type.getSimpleName() : own.value());
  }

  static boolean isMemberOfChoice(Class<?> type) {
    return Stream.of(type.getInterfaces())
        .anyMatch(parent -> new Names(parent).subtypes().contains(type));
  }

  /** Those that it permits if it is sealed, or else those that its annotations name. */
  List<Class<?>> subtypes() {
    Class<?> type = annotated.getRawType();
    return type.isSealed()
        ? List.of(type.getPermittedSubclasses())
        : Stream.<Class<?>>concat(
                listed().map(JsonSubTypes.Type::value),
                Stream.ofNullable(annotated.getAnnotation(JsonTypeInfo.class))
                    .map(JsonTypeInfo::defaultImpl))
            .distinct()
            .filter(listed -> listed != type && type.isAssignableFrom(listed))
            .toList();
  }

  private Stream<JsonSubTypes.Type> listed() {
    return Stream.ofNullable(annotated.getAnnotation(JsonSubTypes.class))
        .flatMap(list -> Stream.of(list.value()));
  }

  private <A extends Annotation> @Nullable A find(RecordComponent component, Class<A> annotation) {
    for (AnnotatedField field : annotated.fields()) {
      if (field.getName().equals(component.getName()) && field.hasAnnotation(annotation)) {
        return field.getAnnotation(annotation);
      }
    }
    AnnotatedMethod accessor = accessor(component);
    return accessor == null ? null : accessor.getAnnotation(annotation);
  }

  private @Nullable AnnotatedMethod accessor(RecordComponent component) {
    return annotated.findMethod(component.getName(), new Class<?>[0]);
  }
}
