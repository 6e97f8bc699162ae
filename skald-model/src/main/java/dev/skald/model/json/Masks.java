package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonGetter;
import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.skald.model.value.StoredType;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Member;
import java.util.stream.Stream;
import tools.jackson.databind.annotation.JsonSerialize;

/** Finds the types whose answers may read back as other values, as a mask or a rounding does. */
public final class Masks {
  private Masks() {}

  /** Whether the application writes any part of it in a way of its own. */
  public static boolean mayBeIn(StoredType type) {
    return mayMask(type) || type.descendants().stream().anyMatch(Masks::mayMask);
  }

  private static boolean mayMask(StoredType part) {
    Class<?> type = part.type();
    return switch (part) {
      case StoredType.Mapping map -> KeyForm.takesOwnTextForString(map.key().type());
      case StoredType.Converted converted -> true;
      case StoredType.Constants constants ->
          Stream.of(type.getEnumConstants())
                  .map(constant -> AnswerJson.tree(Json.writeAnswer(constant)))
                  .distinct()
                  .count()
              < constants.names().size();
      default -> !TypeHash.isBuiltIn(type) && mayBeInAnnotationsOf(type);
    };
  }

  static boolean mayBeInAnnotationsOf(Class<?> type) {
    return Annotations.elements(type)
        .anyMatch(on -> Annotations.on(on).anyMatch(found -> mayMask(found, on, type)));
  }

  private static boolean mayMask(Annotation annotation, AnnotatedElement on, Class<?> type) {
    return switch (annotation) {
      case JsonSerialize own -> true;
      case JsonFormat format -> !format.pattern().isEmpty();
      case JsonKey key -> !isOnlyComponent(on, type);
      case JsonValue value -> !isOnlyComponent(on, type);
      case JsonGetter getter -> replacesComponent(getter.value(), on, type);
      case JsonProperty property -> replacesComponent(property.value(), on, type);
      default -> annotation.annotationType().isAnnotationPresent(JacksonAnnotationsInside.class);
    };
  }

  private static boolean replacesComponent(String name, AnnotatedElement on, Class<?> type) {
    return type.isRecord()
        && !isComponent(on, type)
        && (name.isEmpty() || RecordField.jsonNames(type).containsValue(name));
  }

  private static boolean isOnlyComponent(AnnotatedElement on, Class<?> type) {
    return type.isRecord() && type.getRecordComponents().length == 1 && isComponent(on, type);
  }

  private static boolean isComponent(AnnotatedElement on, Class<?> record) {
    return on instanceof Member member
        && RecordField.jsonNames(record).containsKey(member.getName());
  }
}
