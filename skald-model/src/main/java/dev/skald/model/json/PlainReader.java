package dev.skald.model.json;

import dev.skald.model.json.PlainType.Constants;
import dev.skald.model.json.PlainType.Field;
import dev.skald.model.json.PlainType.Items;
import dev.skald.model.json.PlainType.Maybe;
import dev.skald.model.json.PlainType.Single;
import dev.skald.model.json.PlainType.Struct;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Makes a {@link PlainType} from JSON's bytes. It gives null for JSON that is wrong, or that needs
 * a conversion. Data binding then reads that, and so decides every doubt and words every refusal.
 */
final class PlainReader {
  static final PlainReader FROM_CLIENTS = new PlainReader(Fields.KNOWN);
  static final PlainReader LENIENT = new PlainReader(Fields.ANY);
  static final PlainReader FROM_NODES = new PlainReader(Fields.EXACT);

  /** Which fields a record's JSON may have. */
  private enum Fields {
    ANY,
    /** Only the record's, of which an optional one may be missing. */
    KNOWN,
    /** All the record's and no others, as this build would write them. */
    EXACT
  }

  /** Stands for a field that was given as null. */
  private static final Object NULL = new Object();

  private final Fields fields;

  private PlainReader(Fields fields) {
    this.fields = fields;
  }

  @Nullable Object read(@Nullable PlainType type, byte[] json) {
    if (type == null) {
      return null;
    }
    try {
      JsonCursor in = new JsonCursor(Json.orEmptyObject(json));
      Object value = value(type, in);
      return value != null && in.atEnd() ? value : null;
    } catch (JsonCursor.Unexpected | NumberFormatException wrong) {
      return null;
    }
  }

  @Nullable Object read(@Nullable PlainType type, JsonNode json) {
    return type == null ? null : read(type, Json.mapper().writeValueAsBytes(json));
  }

  private @Nullable Object value(PlainType type, JsonCursor in) {
    if (type instanceof Single single) {
      return single(single, in);
    } else if (type instanceof Struct struct) {
      return struct(struct, in);
    } else if (type instanceof Items items) {
      return items(items.item(), in);
    } else if (type instanceof Constants constants) {
      return constants.byName().get(in.string());
    }
    Object content = value(((Maybe) type).content(), in);
    return content == null ? null : Optional.of(content);
  }

  private @Nullable Object single(Single type, JsonCursor in) {
    if (type == Single.TEXT) {
      String text = in.string();
      return StrictScalars.isUnicode(text) ? text : null;
    } else if (type == Single.BOOLEAN) {
      return in.bool();
    } else if (type == Single.INT) {
      long number = in.whole();
      return number == (int) number ? Integer.valueOf((int) number) : null;
    } else if (in.peek() == '"' && fields != Fields.EXACT) {
      String text = in.string();
      long quoted = Long.parseLong(text);
      return Long.toString(quoted).equals(text) ? quoted : null;
    }
    return in.whole();
  }

  private @Nullable Object items(PlainType type, JsonCursor in) {
    List<Object> items = new ArrayList<>();
    for (boolean more = in.enter('[', ']'); more; more = in.hasMore(']')) {
      Object item = value(type, in);
      if (item == null) {
        return null;
      }
      items.add(item);
    }
    return items;
  }

  private @Nullable Object struct(Struct type, JsonCursor in) {
    @Nullable Object[] values = new Object[type.fields().size()];
    int at = -1;
    for (boolean more = in.enter('{', '}'); more; more = in.hasMore('}')) {
      at = nextField(type, at, in);
      if (at < 0 && fields == Fields.ANY) {
        in.skipValue();
        continue;
      } else if (at < 0 || values[at] != null) {
        return null;
      }
      values[at] = in.takeNull() ? NULL : value(type.fields().get(at).type(), in);
      if (values[at] == null) {
        return null;
      }
    }
    return fillAbsent(type, values) ? construct(type, values) : null;
  }

  /**
   * Fields mostly come in their declared order, and an expected name is matched in place. An
   * unknown one gives -1.
   */
  private static int nextField(Struct type, int last, JsonCursor in) {
    int next = last + 1;
    return next < type.fields().size() && in.takeName(type.fields().get(next).name())
        ? next
        : type.positions().getOrDefault(in.name(), -1);
  }

  /** Returns whether all that are missing or null may be so. */
  @SuppressWarnings("ReferenceEquality") // NULL is a marker.
  private boolean fillAbsent(Struct type, @Nullable Object[] values) {
    for (int at = 0; at < values.length; at++) {
      if (values[at] == null || values[at] == NULL) {
        Field field = type.fields().get(at);
        if ((fields == Fields.EXACT && values[at] == null)
            || (fields != Fields.ANY && !field.optional())
            || field.accessor().getReturnType().isPrimitive()) {
          return false;
        }
        values[at] = field.type() instanceof Maybe ? Optional.empty() : null;
      }
    }
    return true;
  }

  private static @Nullable Object construct(Struct type, @Nullable Object[] values) {
    try {
      return type.constructor().newInstance(values);
    } catch (ReflectiveOperationException refused) {
      if (refused.getCause() instanceof VirtualMachineError fatal) {
        throw fatal;
      }
      return null;
    }
  }
}
