package dev.skald.model.legacyjson;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.introspect.ClassIntrospector;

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
                            (!TYPE_TAGS.contains(annotation.annotationType())
                                    || tagsField(annotation, element))
                                && !renames(annotation, element, type)));
  }

  /** Only Jackson reads a tag that a field asks for, which may even lie beside that field. */
  private static boolean tagsField(Annotation annotation, AnnotatedElement element) {
    return annotation instanceof JsonTypeInfo
        && element instanceof Field field
        && !field.getType().isRecord();
  }

  static boolean any(Class<?> type) {
    return all(type).findAny().isPresent();
  }

  /** Those on it, on its members and on its supertypes. */
  static Stream<Annotation> all(Class<?> type) {
    return elements(type).flatMap(Annotations::on);
  }

  private static Stream<Annotation> on(AnnotatedElement element) {
    return Stream.of(element.getDeclaredAnnotations())
        .filter(
            found ->
                found.annotationType().isAnnotationPresent(JacksonAnnotation.class)
                    || found.annotationType().isAnnotationPresent(JacksonAnnotationsInside.class));
  }

  /** What Jackson would write of it. */
  static BeanDescription describe(Class<?> of) {
    JavaType type = OldReader.MAPPER.constructType(of);
    return classes().introspectForSerialization(type, classes().introspectClassAnnotations(type));
  }

  private static ClassIntrospector classes() {
    return OldReader.MAPPER.serializationConfig().classIntrospectorInstance();
  }

  private static boolean renames(Annotation annotation, AnnotatedElement element, Class<?> type) {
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
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
  }
}
