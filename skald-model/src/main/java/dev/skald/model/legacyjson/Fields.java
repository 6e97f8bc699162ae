package dev.skald.model.legacyjson;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Looks inside the application's values without running any of its code. */
final class Fields {
  private static final ClassValue<List<Field>> ALL =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> found = new ArrayList<>();
          for (Class<?> at = type; at != null && !Annotations.isJdk(at); at = at.getSuperclass()) {
            for (Field field : at.getDeclaredFields()) {
              if (!field.isSynthetic()
                  && !Modifier.isStatic(field.getModifiers())
                  && field.trySetAccessible()) {
                found.add(field);
              }
            }
          }
          return List.copyOf(found);
        }
      };

  private static final ClassValue<List<Field>> STORED =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return all(type).stream()
              .filter(field -> holdsState(field) || holdsAnyProperties(field))
              .toList();
        }
      };

  private Fields() {}

  static List<Field> all(Class<?> type) {
    return ALL.get(type);
  }

  static List<Field> stored(Class<?> type) {
    return STORED.get(type);
  }

  /** False for a field that the application has said need not be kept. */
  static boolean holdsState(Field field) {
    return !field.isSynthetic()
        && !field.isAnnotationPresent(JsonIgnore.class)
        && (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0;
  }

  /** Generated classes have Jackson ignore the map that their any-getter stores. */
  private static boolean holdsAnyProperties(Field field) {
    if (!field.isAnnotationPresent(JsonIgnore.class)
        || !Map.class.isAssignableFrom(field.getType())) {
      return false;
    }
    List<Method> methods = List.of(field.getDeclaringClass().getDeclaredMethods());
    return methods.stream().anyMatch(method -> method.isAnnotationPresent(JsonAnySetter.class))
        && methods.stream()
            .anyMatch(
                method ->
                    method.isAnnotationPresent(JsonAnyGetter.class)
                        && method
                            .getName()
                            .replaceFirst("^get", "")
                            .equalsIgnoreCase(field.getName()));
  }

  static @Nullable Object get(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(field + " was made accessible", e);
    }
  }
}
