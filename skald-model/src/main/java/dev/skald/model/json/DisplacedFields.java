package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.HashSet;
import java.util.Set;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/**
 * Finds the components of a record that Jackson does not write although they don't hide themselves,
 * as when a method of another name has taken their property.
 */
final class DisplacedFields {
  private static final ClassValue<Set<String>> NAMES =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> record) {
          Set<String> names = new HashSet<>();
          for (RecordComponent component : record.getRecordComponents()) {
            if (!hidesItself(component.getAccessor())) {
              names.add(component.getName());
            }
          }
          names.removeAll(writtenMembers(record));
          return Set.copyOf(names);
        }
      };

  private DisplacedFields() {}

  static Set<String> of(Class<?> record) {
    return NAMES.get(record);
  }

  private static boolean hidesItself(Method accessor) {
    JsonProperty property = accessor.getAnnotation(JsonProperty.class);
    return accessor.isAnnotationPresent(JsonIgnore.class)
        || (property != null && property.access() == JsonProperty.Access.WRITE_ONLY);
  }

  private static Set<String> writtenMembers(Class<?> record) {
    Set<String> names = new HashSet<>();
    try {
      for (BeanPropertyDefinition property :
          Annotations.describe(JsonMappers.LENIENT.constructType(record)).findProperties()) {
        AnnotatedMember accessor = property.getAccessor();
        if (accessor != null) {
          names.add(accessor.getName());
        }
      }
    } catch (RuntimeException conflicting) {
      names.clear(); // Jackson can write none of it.
    }
    return names;
  }
}
