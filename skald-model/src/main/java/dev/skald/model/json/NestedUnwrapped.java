package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.skald.model.json.AbsentFields.Hidden;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.util.NameTransformer;

/**
 * Refuses an answer's record that is unwrapped with a prefix or a suffix, and unwraps another.
 * Jackson writes the inner one's fields without that prefix, but looks for them with it.
 */
final class NestedUnwrapped extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  private NestedUnwrapped() {}

  /** Add it before {@link NullableUnwrapped}, which would find none of those fields. */
  static JacksonModule module() {
    return new SimpleModule("nested").setDeserializerModifier(new NestedUnwrapped());
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    JavaType type = bean.getType();
    return type.isRecordType()
            && Annotations.any(type.getRawClass())
            && Annotations.describe(Json.type(type.getRawClass())).findProperties().stream()
                .anyMatch(NestedUnwrapped::unwrapsRecord)
        ? new Reader(standard, false)
        : standard;
  }

  private static boolean unwrapsRecord(BeanPropertyDefinition property) {
    if (!property.couldSerialize()) {
      return false;
    }
    JsonUnwrapped unwrapped = property.getAccessor().getAnnotation(JsonUnwrapped.class);
    JavaType type = property.getAccessor().getType();
    return unwrapped != null
        && unwrapped.enabled()
        && (type.isReferenceType() ? type.getContentType() : type).isRecordType();
  }

  private static final class Reader extends DelegatingDeserializer {
    private final boolean renamed;

    Reader(ValueDeserializer<?> standard, boolean renamed) {
      super(standard);
      this.renamed = renamed;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new Reader(standard, renamed);
    }

    @Override
    public ValueDeserializer<Object> unwrappingDeserializer(
        DeserializationContext context, NameTransformer outer) {
      return new Reader(
          _delegatee.unwrappingDeserializer(context, outer),
          renamed || !outer.transform("").isEmpty());
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      if (renamed && context.getAttribute(Hidden.class) == Hidden.NULL) {
        throw Problems.field(
            parser,
            "has a %s, which unwraps a record and so can't be unwrapped with a prefix or a suffix"
                .formatted(handledType().getSimpleName()));
      }
      return _delegatee.deserialize(parser, context);
    }
  }
}
