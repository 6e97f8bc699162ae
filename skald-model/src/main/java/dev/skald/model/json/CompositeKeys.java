package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonValue;
import java.lang.reflect.Executable;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.module.SimpleKeyDeserializers;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;

/**
 * Spells a map's key that is a record or a container as the text of its JSON. Jackson would use
 * {@code toString()}, which it can't read, and which two keys may share. A record of one string is
 * spelt as that string, which is how Jackson reads it. One that declares a {@code toString()} is
 * left to Jackson.
 */
final class CompositeKeys {
  private CompositeKeys() {}

  static SimpleModule module() {
    SimpleModule module = new SimpleModule("keys").setSerializerModifier(new Writers());
    module.setKeyDeserializers(new Readers());
    return module;
  }

  private static boolean isOneString(Class<?> type) {
    return type.isRecord()
        && type.getRecordComponents().length == 1
        && type.getRecordComponents()[0].getType() == String.class
        && !spellsItself(type)
        && !Annotations.customize(type);
  }

  private static boolean isComposite(JavaType type) {
    Class<?> raw = type.getRawClass();
    if (type.isContainerType() || type.isReferenceType()) {
      return raw != byte[].class;
    }
    boolean choice =
        raw.isInterface() && (raw.isSealed() || raw.isAnnotationPresent(JsonSubTypes.class));
    return (raw.isRecord() || choice)
        && !isMadeFromText(raw)
        && !spellsItself(raw)
        && !declaresKeyForm(raw);
  }

  /** Whether it has one of the creators by which Jackson reads a key. */
  private static boolean isMadeFromText(Class<?> type) {
    return Stream.<Executable>concat(
            Stream.of(type.getDeclaredConstructors()),
            Stream.of(type.getDeclaredMethods())
                .filter(
                    method ->
                        List.of("valueOf", "fromString").contains(method.getName())
                            || method.isAnnotationPresent(JsonCreator.class)))
        .anyMatch(creator -> List.of(creator.getParameterTypes()).equals(List.of(String.class)));
  }

  /** The compiler's own is final. */
  private static boolean spellsItself(Class<?> type) {
    return Stream.of(type.getDeclaredMethods())
        .anyMatch(
            method ->
                method.getName().equals("toString")
                    && method.getParameterCount() == 0
                    && !Modifier.isFinal(method.getModifiers()));
  }

  private static boolean declaresKeyForm(Class<?> type) {
    return Annotations.elements(type)
        .flatMap(Annotations::on)
        .anyMatch(
            annotation ->
                switch (annotation) {
                  case JsonSerialize write -> write.keyUsing() != ValueSerializer.None.class;
                  case JsonDeserialize read -> read.keyUsing() != KeyDeserializer.None.class;
                  default -> annotation instanceof JsonKey || annotation instanceof JsonValue;
                });
  }

  private static final class Writers extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public ValueSerializer<?> modifyKeySerializer(
        SerializationConfig config,
        JavaType type,
        BeanDescription.Supplier bean,
        ValueSerializer<?> standard) {
      boolean oneString = isOneString(type.getRawClass());
      if (!oneString && !isComposite(type)) {
        return standard;
      }
      ClientJson<Object> form = ClientJson.of(type);
      return new ValueSerializer<Object>() {
        @Override
        public void serialize(Object key, JsonGenerator out, SerializationContext context) {
          byte[] json = form.write(key);
          JsonNode fields = oneString ? Json.tree(json) : null; // A variant also has its tag.
          out.writeName(
              fields != null && fields.size() == 1
                  ? fields.iterator().next().asString()
                  : new String(json, UTF_8));
        }
      };
    }
  }

  private static final class Readers extends SimpleKeyDeserializers {
    private static final long serialVersionUID = 1;

    @Override
    public @Nullable KeyDeserializer findKeyDeserializer(
        JavaType type, DeserializationConfig config, BeanDescription.Supplier bean) {
      if (!isComposite(type)) {
        return null;
      }
      return new KeyDeserializer() {
        @Override
        public Object deserializeKey(String text, DeserializationContext context) {
          try (JsonParser parser = context.tokenStreamFactory().createParser(context, text)) {
            Object key = parser.nextToken() == null ? null : context.readValue(parser, type);
            if (key == null || parser.nextToken() != null) {
              throw Problems.field(context.getParser(), "has a key that is not valid");
            }
            return key;
          }
        }
      };
    }
  }
}
