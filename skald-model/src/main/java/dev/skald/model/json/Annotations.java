package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.introspect.ClassIntrospector;

/** Finds out whether Jackson's annotations give a class a JSON form of its own. */
final class Annotations {
  /** These say which class a value has, and nothing of that class's fields. */
  private static final Set<Class<?>> TYPE_TAGS =
      Set.of(JsonTypeInfo.class, JsonSubTypes.class, JsonTypeName.class);

  /** These change names or their order, or hide a field, and leave values as they are. */
  private static final Set<Class<?>> NAMES =
      Set.of(
          JsonAlias.class,
          JsonIgnore.class,
          JsonNaming.class,
          JsonPropertyOrder.class,
          JsonSubTypes.class,
          JsonTypeName.class);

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

  /**
   * Whether it is a record, an enum or an interface whose JSON shows by its names alone what it
   * means, so that another build's can be checked as it is read.
   */
  static boolean isPlain(Class<?> type) {
    return (type.isRecord() || type.isEnum() || type.isInterface())
        && elements(type)
            .allMatch(element -> on(element).allMatch(found -> isPlain(found, element, type)));
  }

  static boolean isPlain(Annotation annotation, AnnotatedElement element, Class<?> type) {
    return switch (annotation) {
      case JsonProperty name -> type.isEnum() || renames(name, element, type);
      case JsonIgnoreProperties ignored -> ignored.value().length == 0;
      case JsonInclude include -> include.value() != JsonInclude.Include.CUSTOM;
      case JsonTypeInfo tag ->
          element instanceof Class<?>
              && (tag.use() == JsonTypeInfo.Id.NAME || tag.use() == JsonTypeInfo.Id.SIMPLE_NAME)
              && tag.defaultImpl() == JsonTypeInfo.class
              && !tag.visible();
      default -> NAMES.contains(annotation.annotationType());
    };
  }

  /** Whether there are any on it, on its members or on its supertypes. */
  static boolean any(Class<?> type) {
    return elements(type).flatMap(Annotations::on).findAny().isPresent();
  }

  static Stream<Annotation> on(AnnotatedElement element) {
    return Stream.of(element.getDeclaredAnnotations())
        .filter(
            found ->
                found.annotationType().isAnnotationPresent(JacksonAnnotation.class)
                    || found.annotationType().isAnnotationPresent(JacksonAnnotationsInside.class));
  }

  /** A class's annotation as Jackson sees it, so perhaps from a supertype or a bundle. */
  static <A extends Annotation> @Nullable A ofClass(Class<?> type, Class<A> annotation) {
    return classes()
        .introspectClassAnnotations(JsonMappers.LENIENT.constructType(type))
        .getAnnotation(annotation);
  }

  /** What Jackson would write of it. */
  static BeanDescription describe(JavaType type) {
    return classes().introspectForSerialization(type, classes().introspectClassAnnotations(type));
  }

  /** The names in Java of the properties that Jackson would read into it, or is told to ignore. */
  static Set<String> namesReadOrIgnored(JavaType type) {
    ClassIntrospector classes =
        JsonMappers.LENIENT.deserializationConfig().classIntrospectorInstance();
    BeanDescription bean =
        classes.introspectForDeserialization(type, classes.introspectClassAnnotations(type));
    Set<String> names = new HashSet<>();
    bean.findProperties().forEach(property -> names.add(property.getInternalName()));
    names.addAll(bean.getIgnoredPropertyNames());
    return names;
  }

  private static ClassIntrospector classes() {
    return JsonMappers.LENIENT.serializationConfig().classIntrospectorInstance();
  }

  private static boolean renames(Annotation annotation, AnnotatedElement element, Class<?> type) {
    return annotation instanceof JsonProperty property
        && property.access() == JsonProperty.Access.AUTO
        && type.isRecord()
        && (!(element instanceof Method method)
            || Stream.of(type.getRecordComponents())
                .anyMatch(component -> component.getAccessor().equals(method)));
  }

  static Stream<AnnotatedElement> elements(Class<?> type) {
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
