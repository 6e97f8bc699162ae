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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Makes a {@link PlainType} from Jackson's tokens. It gives null for JSON that is wrong, or that
 * needs a conversion. Data binding then reads that, and so decides every doubt and words every
 * refusal.
 */
final class PlainReader {
  static final PlainReader FROM_CLIENTS = new PlainReader(JsonMappers.FROM_CLIENTS, Fields.KNOWN);
  static final PlainReader LENIENT = new PlainReader(JsonMappers.LENIENT, Fields.ANY);
  static final PlainReader FROM_NODES = new PlainReader(JsonMappers.PLAIN, Fields.EXACT);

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

  private final TokenStreamFactory parsers;
  private final Fields fields;

  private PlainReader(JsonMapper like, Fields fields) {
    parsers = like.tokenStreamFactory();
    this.fields = fields;
  }

  @Nullable Object read(@Nullable PlainType type, byte[] json) {
    return read(
        type, () -> parsers.createParser(ObjectReadContext.empty(), Json.orEmptyObject(json)));
  }

  @Nullable Object read(@Nullable PlainType type, JsonNode json) {
    return read(type, () -> json.traverse(ObjectReadContext.empty()));
  }

  private @Nullable Object read(@Nullable PlainType type, Supplier<JsonParser> tokens) {
    if (type == null) {
      return null;
    }
    try (JsonParser in = tokens.get()) {
      Object value = value(type, in.nextToken(), in);
      return value != null && in.nextToken() == null ? value : null;
    } catch (JacksonException | NumberFormatException wrong) {
      return null;
    }
  }

  private @Nullable Object value(PlainType type, @Nullable JsonToken token, JsonParser in) {
    if (type instanceof Single single) {
      return single(single, token, in);
    } else if (type instanceof Struct struct) {
      return token == JsonToken.START_OBJECT ? struct(struct, in) : null;
    } else if (type instanceof Items items) {
      return token == JsonToken.START_ARRAY ? items(items.item(), in) : null;
    } else if (type instanceof Constants constants) {
      return token == JsonToken.VALUE_STRING ? constants.byName().get(in.getString()) : null;
    }
    Object content = value(((Maybe) type).content(), token, in);
    return content == null ? null : Optional.of(content);
  }

  private @Nullable Object single(Single type, @Nullable JsonToken token, JsonParser in) {
    if (type == Single.TEXT && token == JsonToken.VALUE_STRING) {
      String text = in.getString();
      return StrictScalars.isUnicode(text) ? text : null;
    } else if (type == Single.LONG && token == JsonToken.VALUE_NUMBER_INT) {
      return in.getLongValue();
    } else if (type == Single.LONG && token == JsonToken.VALUE_STRING && fields != Fields.EXACT) {
      long quoted = Long.parseLong(in.getString());
      return Long.toString(quoted).equals(in.getString()) ? quoted : null;
    } else if (type == Single.INT && token == JsonToken.VALUE_NUMBER_INT) {
      return in.getIntValue();
    } else if (type == Single.BOOLEAN && token != null && token.isBoolean()) {
      return token == JsonToken.VALUE_TRUE;
    }
    return null;
  }

  private @Nullable Object items(PlainType type, JsonParser in) {
    List<Object> items = new ArrayList<>();
    for (JsonToken token; (token = in.nextToken()) != JsonToken.END_ARRAY; ) {
      Object item = value(type, token, in);
      if (item == null) {
        return null;
      }
      items.add(item);
    }
    return items;
  }

  private @Nullable Object struct(Struct type, JsonParser in) {
    @Nullable Object[] values = new Object[type.fields().size()];
    for (int at = -1; (at = nextField(type, at, in)) != PropertyNameMatcher.MATCH_END_OBJECT; ) {
      JsonToken token = in.nextToken();
      if (at == PropertyNameMatcher.MATCH_UNKNOWN_NAME && fields == Fields.ANY) {
        in.skipChildren();
        continue;
      } else if (at < 0 || values[at] != null) {
        return null;
      }
      values[at] =
          token == JsonToken.VALUE_NULL ? NULL : value(type.fields().get(at).type(), token, in);
      if (values[at] == null) {
        return null;
      }
    }
    return fillAbsent(type, values) ? construct(type, values) : null;
  }

  /** Fields mostly come in their declared order, and an expected name is matched in place. */
  private static int nextField(Struct type, int last, JsonParser in) {
    int next = Math.max(last + 1, 0);
    if (next == type.fields().size()) {
      return in.nextNameMatch(type.names());
    }
    return in.nextName(type.fields().get(next).name()) ? next : in.currentNameMatch(type.names());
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
