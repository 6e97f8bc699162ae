package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.jackson.JsonValueSerializer;
import tools.jackson.databind.ser.std.DelegatingSerializer;

/** Tells a {@link CarryingGenerator} which value the application's own code is about to write. */
final class OwnSerializer extends DelegatingSerializer {
  OwnSerializer(ValueSerializer<?> own) {
    super(own);
  }

  @Override
  protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> own) {
    return new OwnSerializer(own);
  }

  /** Null asks for a new serializer, and Jackson's own method would try to delegate to it. */
  @Override
  public @Nullable ValueSerializer<?> withFormatOverrides(
      SerializationConfig config, JsonFormat.Value format) {
    ValueSerializer<?> own = getDelegatee().withFormatOverrides(config, format);
    return own == null ? null : new OwnSerializer(own);
  }

  @Override
  public @Nullable ValueSerializer<?> withIgnoredProperties(Set<String> names) {
    ValueSerializer<?> own = getDelegatee().withIgnoredProperties(names);
    return own == null ? null : new OwnSerializer(own);
  }

  @Override
  public void serialize(Object value, JsonGenerator out, SerializationContext context) {
    if (out instanceof CarryingGenerator carrying) {
      carrying.writeFor(value, () -> super.serialize(value, out, context));
    } else {
      super.serialize(value, out, context);
    }
  }

  /**
   * Traces a value whose {@code @JsonValue} is an object. Not one that only wraps that object, for
   * an entry that it drops is no field.
   */
  static final class OfJsonValues extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public ValueSerializer<?> modifySerializer(
        SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> standard) {
      AnnotatedMember json =
          standard instanceof JsonValueSerializer ? bean.get().findJsonValueAccessor() : null;
      if (json == null || !isObject(json.getRawType())) {
        return standard;
      }
      List<Field> fields = Fields.stored(bean.getBeanClass());
      return fields.size() == 1 && isObject(fields.getFirst().getType())
          ? standard
          : new OwnSerializer(standard);
    }

    private static boolean isObject(Class<?> type) {
      return Map.class.isAssignableFrom(type) || JsonNode.class.isAssignableFrom(type);
    }
  }
}
