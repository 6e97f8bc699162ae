package dev.skald.model.json;

import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;

/**
 * Keeps the type tags inside a generic class whose arguments are not known, as in a saga's result.
 * Jackson takes such a field for an {@code Object}, and writes no tags in that.
 */
final class OpenArguments extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  private static final ValueSerializer<Object> AS_ROOTS =
      new ValueSerializer<>() {
        @Override
        public void serialize(Object value, JsonGenerator out, SerializationContext context) {
          context.writeValue(out, Json.itemsAsRoots(value, items -> items));
        }
      };

  @Override
  public List<BeanPropertyWriter> changeProperties(
      SerializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyWriter> writers) {
    if (bean.getBeanClass().getTypeParameters().length > 0) {
      for (BeanPropertyWriter writer : writers) {
        if (ClientJson.isUntyped(writer.getType())
            && !writer.hasSerializer()
            && !writer.isUnwrapping()
            && writer.getTypeSerializer() == null
            && writer.getAnnotation(JsonSerialize.class) == null) {
          writer.assignSerializer(AS_ROOTS);
        }
      }
    }
    return writers;
  }
}
