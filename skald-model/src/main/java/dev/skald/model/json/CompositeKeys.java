package dev.skald.model.json;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.NopAnnotationIntrospector;
import tools.jackson.databind.module.SimpleKeyDeserializers;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;

/**
 * Lets records and containers be a map's keys, through {@link KeyWriter} and {@link KeyForm}.
 * Jackson would write their {@code toString()}, which it may misread, and which two keys may share.
 */
final class CompositeKeys extends SimpleModule {
  private static final long serialVersionUID = 1;

  private CompositeKeys() {
    super("keys");
  }

  static SimpleModule module() {
    SimpleModule module = new CompositeKeys().setSerializerModifier(new Writers());
    module.setKeyDeserializers(new Readers());
    return module;
  }

  @Override
  public void setupModule(SetupContext context) {
    super.setupModule(context);
    context.insertAnnotationIntrospector(new FieldWriters());
  }

  private static final class Writers extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    @SuppressWarnings("unchecked") // It is given only keys of its type.
    public ValueSerializer<?> modifyKeySerializer(
        SerializationConfig config,
        JavaType type,
        BeanDescription.Supplier bean,
        ValueSerializer<?> standard) {
      if (!KeyWriter.isChecked(type)) {
        return standard;
      }
      boolean declared = !KeyForm.isComposite(type) || KeyForm.declaresText(type.getRawClass());
      return new KeyWriter(type, (ValueSerializer<Object>) standard, declared, null);
    }
  }

  /** Jackson does not offer a modifier the writer of keys that a field names. */
  private static final class FieldWriters extends NopAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public @Nullable Object findKeySerializer(MapperConfig<?> config, Annotated annotated) {
      JsonSerialize write = annotated.getAnnotation(JsonSerialize.class);
      if (!(annotated instanceof AnnotatedMember)
          || write == null
          || write.keyUsing() == ValueSerializer.None.class
          || !annotated.getType().isMapLikeType()) {
        return null;
      }
      return new ValueSerializer<Object>() {
        @Override
        public KeyWriter createContextual(
            SerializationContext context, @Nullable BeanProperty field) {
          ValueSerializer<Object> own =
              context.handleSecondaryContextualization(
                  context.serializerInstance(annotated, write.keyUsing()), field);
          return new KeyWriter(annotated.getType().getKeyType(), own, true, field);
        }

        @Override
        public void serialize(Object key, JsonGenerator out, SerializationContext context) {
          createContextual(context, null).serialize(key, out, context);
        }
      };
    }
  }

  private static final class Readers extends SimpleKeyDeserializers {
    private static final long serialVersionUID = 1;

    @Override
    public @Nullable KeyDeserializer findKeyDeserializer(
        JavaType type, DeserializationConfig config, BeanDescription.Supplier bean) {
      if (!KeyForm.isComposite(type)) {
        return null;
      }
      KeyForm form = KeyForm.of(type, null);
      KeyDeserializer own = form.parser();
      return new KeyDeserializer() {
        @Override
        public Object deserializeKey(String text, DeserializationContext context) {
          if (own != null && !form.readsAsJson(text)) {
            return own.deserializeKey(text, context);
          }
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
