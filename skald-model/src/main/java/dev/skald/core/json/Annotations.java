package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Stream;

/** Finds out whether Jackson's annotations give a class a JSON form of its own. */
final class Annotations {
  /** These say which class a value has, and nothing of that class's fields. */
  private static final Set<Class<?>> TYPE_TAGS =
      Set.of(JsonTypeInfo.class, JsonSubTypes.class, JsonTypeName.class);

  private Annotations() {}

  /** Whether it, or a supertype, has any that do more than tag it or rename its own fields. */
  static boolean customize(Class<?> type) {
    return elements(type)
        .anyMatch(
            element ->
                on(element)
                    .anyMatch(
                        annotation ->
                            !TYPE_TAGS.contains(annotation.annotationType())
                                && !renames(annotation, element, type)));
  }

  static boolean any(Class<?> type) {
    return elements(type).anyMatch(element -> on(element).findAny().isPresent());
  }

  static Stream<Annotation> on(AnnotatedElement element) {
    return Stream.of(element.getDeclaredAnnotations())
        .filter(found -> found.annotationType().isAnnotationPresent(JacksonAnnotation.class));
  }

  static boolean renames(Annotation annotation, AnnotatedElement element, Class<?> type) {
    return annotation instanceof JsonProperty property
        && property.access() == JsonProperty.Access.AUTO
        && type.isRecord()
        && (!(element instanceof Method method)
            || Stream.of(type.getRecordComponents())
                .anyMatch(component -> component.getAccessor().equals(method)));
  }

  private static Stream<AnnotatedElement> elements(Class<?> type) {
    Stream<AnnotatedElement> own =
        Stream.<AnnotatedElement[]>of(
                new Class<?>[] {type},
                type.getDeclaredFields(),
                type.getDeclaredMethods(),
                type.getDeclaredConstructors())
            .flatMap(Arrays::stream);
    Stream<Class<?>> parents =
        Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()));
    return Stream.concat(
        own, parents.filter(parent -> !isJdk(parent)).flatMap(Annotations::elements));
  }

  static boolean isJdk(Class<?> type) {
    return type.getPackageName().startsWith("java.");
  }
}
