package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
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
}
