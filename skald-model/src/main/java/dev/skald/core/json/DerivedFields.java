package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.json.JsonWriteContext;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;

/**
 * Puts a space after the value of each field that is written but never read, such as a helper's
 * result. Its value alone would not tell it from another build's real field of that name, since a
 * helper may read the clock. Every release's reader passes over the space.
 */
final class DerivedFields extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  static final char MARK = ' ';

  @Override
  public List<BeanPropertyWriter> changeProperties(
      SerializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyWriter> writers) {
    Set<String> derived =
        bean.get().findProperties().stream()
            .filter(DerivedFields::isDerived)
            .map(BeanPropertyDefinition::getName)
            .collect(Collectors.toSet());
    writers.replaceAll(
        writer ->
            derived.contains(writer.getName()) && !writer.isUnwrapping() && !writer.isVirtual()
                ? new Writer(writer, writer.getFullName())
                : writer);
    return writers;
  }

  private static boolean isDerived(BeanPropertyDefinition property) {
    if (!property.hasGetter()) {
      return false;
    }
    JsonProperty declared = property.getGetter().getAnnotation(JsonProperty.class);
    return (declared != null && declared.access() == JsonProperty.Access.READ_ONLY)
        || !(property.hasField() || property.hasSetter() || property.hasConstructorParameter());
  }

  /** It stands in for the writer that {@link OmittedNulls} would have given the field. */
  static final class Writer extends BeanPropertyWriter {
    private Writer(BeanPropertyWriter standard, PropertyName name) {
      super(standard, name);
    }

    @Override
    protected BeanPropertyWriter _new(PropertyName name) {
      return new Writer(this, name);
    }

    @Override
    public void serializeAsProperty(Object owner, JsonGenerator out, SerializationContext context)
        throws Exception {
      if (out instanceof CarryingGenerator carrying && carrying.carries(getName())) {
        return;
      }
      // SwallowedFields must see the helper, to find a stored field of its name.
      boolean traced = out instanceof CarryingGenerator carrying && carrying.traces();
      if (!traced
          && !(owner instanceof Record)
          && OmittedNulls.isAskedFor(this)
          && get(owner) == null) {
        return;
      }
      int before = out.streamWriteContext().getEntryCount();
      super.serializeAsProperty(owner, out, context);
      if (out.streamWriteContext() instanceof JsonWriteContext text
          && text.getEntryCount() > before) {
        out.writeRaw(MARK);
      }
    }
  }
}
