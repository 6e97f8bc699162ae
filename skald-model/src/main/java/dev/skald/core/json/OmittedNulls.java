package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DatabindContext;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;

/**
 * Lets {@code @JsonInclude} leave a null out of a sealed value wherever no build would give an
 * added field anything else: in an ordinary class, and in a record's optional field that is beyond
 * the reach of any initial state.
 */
final class OmittedNulls extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  /** The attribute that is set while a value that never has an initial state is written or read. */
  static final Object NO_STATE = new Object();

  @Override
  public List<BeanPropertyWriter> changeProperties(
      SerializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyWriter> writers) {
    boolean record = bean.getBeanClass().isRecord();
    Set<String> optional =
        record
            ? RecordField.of(bean.getType()).stream()
                .filter(RecordField::optional)
                .map(RecordField::name)
                .collect(Collectors.toSet())
            : Set.of();
    writers.replaceAll(
        writer ->
            !writer.isUnwrapping()
                    && !(writer instanceof DerivedFields.Writer)
                    && !writer.isVirtual()
                    && (!record || optional.contains(writer.getName()))
                    && isAskedFor(writer)
                ? new Writer(writer, writer.getFullName())
                : writer);
    return writers;
  }

  static boolean isAskedFor(BeanPropertyWriter field) {
    return Omission.ofEveryNull(
        field.getAnnotation(JsonInclude.class), field.getContextAnnotation(JsonInclude.class));
  }

  /** An initial state gives nothing to the items of a list. */
  static boolean isBeyondInitialState(DatabindContext context, TokenStreamContext place) {
    for (TokenStreamContext at = place; at != null; at = at.getParent()) {
      if (at.inArray()) {
        return true;
      }
    }
    return context.getAttribute(NO_STATE) != null;
  }

  private static final class Writer extends BeanPropertyWriter {
    Writer(BeanPropertyWriter standard, PropertyName name) {
      super(standard, name);
    }

    @Override
    protected BeanPropertyWriter _new(PropertyName name) {
      return new Writer(this, name);
    }

    @Override
    public void serializeAsProperty(Object owner, JsonGenerator out, SerializationContext context)
        throws Exception {
      boolean omissible =
          !(owner instanceof Record) || isBeyondInitialState(context, out.streamWriteContext());
      if (!omissible || get(owner) != null) {
        super.serializeAsProperty(owner, out, context);
      }
    }
  }
}
