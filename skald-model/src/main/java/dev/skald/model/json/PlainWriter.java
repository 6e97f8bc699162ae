package dev.skald.model.json;

import dev.skald.model.json.PlainType.Field;
import dev.skald.model.json.PlainType.Items;
import dev.skald.model.json.PlainType.Maybe;
import dev.skald.model.json.PlainType.Single;
import dev.skald.model.json.PlainType.Struct;
import dev.skald.model.value.ValueWriter;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes a {@link PlainType}, byte for byte as Jackson would. */
final class PlainWriter {
  /** Jackson writes a longer text so much faster that it makes up for its set-up. */
  private static final int LONGEST_TEXT = 256;

  private PlainWriter() {}

  /** Gives null for a value that Jackson must write, or say why it can't. */
  static byte @Nullable [] write(PlainType type, Object value) {
    Output json = new Output(128);
    ValueWriter out = new ValueWriter(json);
    try {
      if (!write(type, value, out)) {
        return null;
      }
    } catch (ReflectiveOperationException | RuntimeException failed) {
      return null;
    }
    out.finish();
    return json.finish();
  }

  private static boolean write(PlainType type, @Nullable Object value, ValueWriter out)
      throws ReflectiveOperationException {
    if (value == null) {
      out.nothing();
    } else if (value instanceof String text && text.length() > LONGEST_TEXT) {
      return false;
    } else if (type instanceof Single single) {
      switch (single) {
        case TEXT -> out.string((String) value);
        case LONG -> out.whole((Long) value);
        case INT -> out.whole((Integer) value);
        case BOOLEAN -> out.bool((Boolean) value);
      }
    } else if (type instanceof Struct struct) {
      return fields(struct.fields(), value, out);
    } else if (type instanceof Items items) {
      // An application's own list may have a form of its own.
      return Annotations.isJdk(value.getClass()) && items(items.item(), (List<?>) value, out);
    } else if (type instanceof Maybe maybe) {
      return write(maybe.content(), ((Optional<?>) value).orElse(null), out);
    } else {
      out.string(((Enum<?>) value).name());
    }
    return true;
  }

  private static boolean fields(List<Field> fields, Object record, ValueWriter out)
      throws ReflectiveOperationException {
    out.u8('{');
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      if (i > 0) {
        out.u8(',');
      }
      out.string(field.name().text());
      out.u8(':');
      if (!write(field.type(), field.accessor().invoke(record), out)) {
        return false;
      }
    }
    out.u8('}');
    return true;
  }

  private static boolean items(PlainType type, List<?> items, ValueWriter out)
      throws ReflectiveOperationException {
    out.u8('[');
    boolean first = true;
    for (Object item : items) {
      if (!first) {
        out.u8(',');
      }
      first = false;
      if (!write(type, item, out)) {
        return false;
      }
    }
    out.u8(']');
    return true;
  }
}
