package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.introspect.ClassIntrospector;

/** The fields that a class's annotations have Jackson pass over by name, without telling. */
final class IgnoredNames {
  private static final ClassValue<Predicate<String>> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Predicate<String> computeValue(Class<?> type) {
          Set<String> ignored = new HashSet<>(ofMembers(type));
          JsonIgnoreProperties listed = Annotations.ofClass(type, JsonIgnoreProperties.class);
          if (listed != null && !listed.allowSetters()) {
            ignored.addAll(List.of(listed.value()));
          }
          JsonIncludeProperties only = Annotations.ofClass(type, JsonIncludeProperties.class);
          return name ->
              ignored.contains(name) || (only != null && !List.of(only.value()).contains(name));
        }
      };

  private IgnoredNames() {}

  static boolean has(Class<?> type, String name) {
    return BY_CLASS.get(type).test(name);
  }

  private static Set<String> ofMembers(Class<?> of) {
    if (Annotations.all(of).noneMatch(JsonIgnore.class::isInstance)) {
      return Set.of();
    }
    JavaType type = Mappers.STORE.constructType(of);
    ClassIntrospector classes = Mappers.STORE.deserializationConfig().classIntrospectorInstance();
    BeanDescription bean =
        classes.introspectForDeserialization(type, classes.introspectClassAnnotations(type));
    bean.findProperties(); // It collects the names as it does this.
    return bean.getIgnoredPropertyNames();
  }
}
