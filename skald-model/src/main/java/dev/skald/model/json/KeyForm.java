package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import java.lang.annotation.Annotation;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.deser.ContextualKeyDeserializer;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * How the text of a map's key is read. Writers go by it too, so that the two can't disagree.
 *
 * @param parser the application's creator from a string, or its reader of keys
 * @param parserOnly whether the parser gets even a text that is a JSON object
 * @param absent for a record of one string, the JSON that stands for one whose string is null or
 *     hidden
 */
record KeyForm(@Nullable KeyDeserializer parser, boolean parserOnly, @Nullable String absent) {
  /** The compiler's own {@code toString()} is final. */
  private static final ClassValue<Boolean> OVERRIDES_TO_STRING =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> record) {
          return Stream.of(record.getDeclaredMethods())
              .anyMatch(
                  method ->
                      method.getName().equals("toString")
                          && method.getParameterCount() == 0
                          && !Modifier.isFinal(method.getModifiers()));
        }
      };

  /** Whether it is a record whose {@code toString()} is the application's. */
  static boolean hasOwnToString(Object key) {
    return key instanceof Record
        && (OVERRIDES_TO_STRING.get(key.getClass())
            || !key.toString().startsWith(key.getClass().getSimpleName() + "["));
  }

  /** Whether answers show a key of that class as a text that the application makes. */
  static boolean hasOwnText(Class<?> type) {
    return declaresText(type)
        ? !declaresItsOnlyComponent(type)
        : type.isRecord() && OVERRIDES_TO_STRING.get(type);
  }

  /** As {@code record Sku(@JsonValue String id)} does, whose text is no other than its value. */
  private static boolean declaresItsOnlyComponent(Class<?> type) {
    return type.isRecord()
        && type.getRecordComponents().length == 1
        && Annotations.elements(type)
            .filter(element -> Annotations.on(element).anyMatch(KeyForm::isText))
            .allMatch(
                element ->
                    element instanceof Member member
                        && member.getName().equals(type.getRecordComponents()[0].getName()));
  }

  /** {@code field} holds the map, and may name a reader for its keys. */
  static KeyForm of(JavaType type, @Nullable BeanProperty field) {
    try (JsonParser empty = JsonMappers.LENIENT.createParser("")) {
      DeserializationContext context = (DeserializationContext) empty.objectReadContext();
      if (field != null && type.equals(field.getType().getKeyType())) {
        JsonDeserialize read = field.getAnnotation(JsonDeserialize.class);
        if (read != null && read.keyUsing() != KeyDeserializer.None.class) {
          KeyDeserializer own = context.keyDeserializerInstance(field.getMember(), read.keyUsing());
          return new KeyForm(
              own instanceof ContextualKeyDeserializer unplaced
                  ? unplaced.createContextual(context, field)
                  : own,
              true,
              null);
        }
      }
      Class<?> raw = type.getRawClass();
      return new KeyForm(
          parserOf(type, context),
          !isComposite(type) || isOneString(raw) || isDeclared(raw),
          isOneString(raw)
              ? JsonNodeFactory.instance.objectNode().putNull(nameOfString(type)).toString()
              : null);
    }
  }

  private static @Nullable KeyDeserializer parserOf(JavaType type, DeserializationContext context) {
    try {
      return context.findKeyDeserializer(type, null);
    } catch (JacksonException none) {
      return null;
    }
  }

  boolean readsAsJson(String text) {
    return parser == null
        || text.equals(absent)
        || (!parserOnly
            && text.stripLeading().startsWith("{")
            && AnswerJson.tree(text.getBytes(UTF_8)) != null);
  }

  /** What the parser makes of the text, or null if it would refuse it or not be given it. */
  @Nullable Object parse(String text) {
    if (parser == null || readsAsJson(text)) {
      return null;
    }
    try (JsonParser empty = JsonMappers.LENIENT.createParser("")) {
      return parser.deserializeKey(text, (DeserializationContext) empty.objectReadContext());
    } catch (RuntimeException refused) {
      return null;
    }
  }

  /** Whether a key of that type may be the text of its JSON. */
  static boolean isComposite(JavaType type) {
    Class<?> raw = type.getRawClass();
    if (type.isContainerType() || type.isReferenceType()) {
      return raw != byte[].class;
    }
    return raw.isRecord()
        || (raw.isInterface() && (raw.isSealed() || raw.isAnnotationPresent(JsonSubTypes.class)));
  }

  static boolean isOneString(Class<?> type) {
    return type.isRecord()
        && type.getRecordComponents().length == 1
        && type.getRecordComponents()[0].getType() == String.class
        && Annotations.ofClass(type, JsonTypeInfo.class) == null;
  }

  static String nameOfString(JavaType oneString) {
    return RecordField.of(oneString).getFirst().name();
  }

  /** Whether the class's annotations say how it is written or read as a key. */
  private static boolean isDeclared(Class<?> type) {
    JsonDeserialize read = Annotations.ofClass(type, JsonDeserialize.class);
    return declaresText(type) || (read != null && read.keyUsing() != KeyDeserializer.None.class);
  }

  /** Whether the class's annotations say how it is written as a key. */
  static boolean declaresText(Class<?> type) {
    return Annotations.elements(type).flatMap(Annotations::on).anyMatch(KeyForm::isText);
  }

  private static boolean isText(Annotation annotation) {
    return switch (annotation) {
      case JsonSerialize write -> write.keyUsing() != ValueSerializer.None.class;
      case JsonKey key -> key.value();
      case JsonValue value -> value.value();
      default -> false;
    };
  }
}
