package dev.skald.model.json;

import dev.skald.model.wire.Bytes;
import java.lang.reflect.Type;
import java.util.AbstractCollection;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.POJONode;
import tools.jackson.databind.type.TypeFactory;

/**
 * JSON whose type is not known in advance; {@link ClientJson} is for the rest. An empty body reads
 * as {@code {}}, and every failure is a {@link BadJsonException}.
 */
public final class Json {
  /** The most bytes in a body, a message, a result or an object's state. */
  public static final int MAX_BYTES = 1 << 20;

  /** The most that the result of a step may have while that can still be undone. */
  public static final int MAX_STEP_RESULT = 64 << 10;

  /** The most bytes in a field's name or a map's key. */
  public static final int MAX_NAME = 1024;

  private static final byte[] EMPTY_OBJECT = {'{', '}'};
  private static final byte[] REPLACEMENT = {'F', 'F', 'F', 'D'};
  private static final ObjectWriter PLAIN = JsonMappers.PLAIN.writer();
  private static final ObjectWriter ANSWERS = JsonMappers.TO_CLIENTS.writer();
  private static final ObjectWriter REQUESTS = JsonMappers.TO_NODES.writer();
  private static final ObjectWriter SERVICES = JsonMappers.TO_SERVICES.writer();
  private static final ObjectReader TREES = JsonMappers.TREE.readerFor(JsonNode.class);

  private static final ClassValue<ObjectReader> LENIENT =
      new ClassValue<>() {
        @Override
        protected ObjectReader computeValue(Class<?> type) {
          return JsonMappers.LENIENT.readerFor(type);
        }
      };

  private static final ClassValue<Optional<PlainType>> PLAIN_TYPES =
      new ClassValue<>() {
        @Override
        protected Optional<PlainType> computeValue(Class<?> type) {
          return Optional.ofNullable(PlainType.of(type(type)));
        }
      };

  private Json() {}

  static @Nullable PlainType plainType(Class<?> type) {
    return PLAIN_TYPES.get(type).orElse(null);
  }

  /** The mapper behind {@link #read}, for trees and generic types. It throws as Jackson does. */
  public static JsonMapper mapper() {
    return JsonMappers.LENIENT;
  }

  public static JavaType type(Type type) {
    return type instanceof JavaType resolved ? resolved : JsonMappers.PLAIN.constructType(type);
  }

  /** Writes a value by the classes that it has, with the type tags that those ask for. */
  public static byte[] write(@Nullable Object value) {
    return writeByClass(PLAIN, value, items -> items);
  }

  /** As {@link #write}, for a client, with every field that it could not do without. */
  public static byte[] writeAnswer(@Nullable Object value) {
    return validText(writeWith(ANSWERS, itemsIfContainer(value, items -> items)));
  }

  /** As {@link #writeAnswer}, or null as soon as that proves to have more than so many bytes. */
  public static byte @Nullable [] writeAnswerUpTo(@Nullable Object value, int most) {
    BoundedBytes out = new BoundedBytes(most);
    try {
      ANSWERS.writeValue(out, itemsIfContainer(value, items -> items));
    } catch (JacksonException e) {
      if (!out.overflowed()) {
        throw Problems.writing(e);
      }
    }
    return out.overflowed() ? null : validText(out.toBytes());
  }

  /** As {@link #write}, with times as RFC 3339 has them, and in the same order on every JVM. */
  public static byte[] writeForService(@Nullable Object value) {
    return writeByClass(SERVICES, value, ServiceJson::ordered);
  }

  private static byte[] writeByClass(
      ObjectWriter general, @Nullable Object value, UnaryOperator<Collection<?>> order) {
    byte[] json = null;
    if (value instanceof Record || value instanceof String) {
      PlainType plain = PLAIN_TYPES.get(value.getClass()).orElse(null);
      json = plain == null ? null : PlainWriter.write(plain, value);
    }
    return validText(json != null ? json : writeWith(general, itemsIfContainer(value, order)));
  }

  /** As {@link #writeRequest}, less the write-only fields: a webhook's delivery in format 4. */
  public static byte[] writeEventOfFormat4(@Nullable Object value) {
    return writeWith(JsonMappers.Format4.EVENTS.writer(), itemsIfContainer(value, items -> items));
  }

  /** With every field that a node requires. Half a character stays, for the node to refuse. */
  public static byte[] writeRequest(@Nullable Object value) {
    return writeWith(REQUESTS, itemsIfContainer(value, items -> items));
  }

  private static @Nullable Object itemsIfContainer(
      @Nullable Object value, UnaryOperator<Collection<?>> order) {
    return isContainer(value) ? itemsAsRoots(value, order) : value;
  }

  /** With no declared type to go by, Jackson leaves out the type tags of all but a root. */
  static @Nullable Object itemsAsRoots(@Nullable Object value, UnaryOperator<Collection<?>> order) {
    if (!isContainer(value)) {
      return value == null ? null : new POJONode(value);
    }
    return switch (value) {
      case Optional<?> optional -> itemsAsRoots(optional.orElse(null), order);
      case Object[] items -> itemsAsRoots(Arrays.asList(items), order);
      case Collection<?> items -> asRoots(order.apply(items), order);
      case Map<?, ?> map -> {
        Map<Object, @Nullable Object> copy = new LinkedHashMap<>();
        map.forEach((key, item) -> copy.put(key, itemsAsRoots(item, order)));
        yield copy;
      }
      case null, default -> value;
    };
  }

  /** A view, since a step's results are decoded only as they are looked at. */
  private static Collection<@Nullable Object> asRoots(
      Collection<?> items, UnaryOperator<Collection<?>> order) {
    return new AbstractCollection<>() {
      @Override
      public Iterator<@Nullable Object> iterator() {
        return items.stream().<@Nullable Object>map(item -> itemsAsRoots(item, order)).iterator();
      }

      @Override
      public int size() {
        return items.size();
      }
    };
  }

  /** False for a collection of the application's that has a JSON form of its own. */
  private static boolean isContainer(@Nullable Object value) {
    return value instanceof Optional<?>
        || value instanceof Object[]
        || ((value instanceof Collection<?> || value instanceof Map<?, ?>)
            && (Annotations.isJdk(value.getClass()) || !Annotations.any(value.getClass())));
  }

  /**
   * JSON that every parser accepts. A Java string can hold half of a surrogate pair, which is
   * stored as an escape so that it comes back the same, and is shown to clients as U+FFFD.
   */
  public static byte[] validText(byte[] json) {
    byte[] valid = null;
    int firstEscape = Bytes.indexOfEither(json, 0, json.length, '\\', '\\');
    for (int i = firstEscape; i + 5 < json.length; i++) {
      if (json[i] == '\\' && json[++i] == 'u' && isSurrogate(json, i)) {
        boolean paired =
            json[i + 2] <= 'B'
                && i + 10 < json.length
                && json[i + 5] == '\\'
                && json[i + 6] == 'u'
                && isSurrogate(json, i + 6)
                && json[i + 8] >= 'C';
        if (paired) {
          i += 6;
        } else {
          valid = valid == null ? json.clone() : valid;
          System.arraycopy(REPLACEMENT, 0, valid, i + 1, REPLACEMENT.length);
        }
      }
    }
    return valid == null ? json : valid;
  }

  /** Whether the escape whose {@code u} is at that place is D800 to DFFF, as Jackson writes it. */
  private static boolean isSurrogate(byte[] json, int at) {
    return json[at + 1] == 'D' && json[at + 2] >= '8';
  }

  static byte[] writeWith(ObjectWriter writer, @Nullable Object value) {
    try {
      return writer.writeValueAsBytes(value);
    } catch (JacksonException e) {
      throw Problems.writing(e);
    }
  }

  /** Any well-formed JSON without duplicate fields. */
  public static JsonNode tree(byte[] json) {
    return read(TREES, json);
  }

  /** Reads another system's JSON, ignoring fields that {@code type} lacks. */
  public static <T> T read(byte[] json, Class<T> type) {
    Object plain = PlainReader.LENIENT.read(plainType(type), json);
    return type.isInstance(plain) ? type.cast(plain) : read(LENIENT.get(type), json);
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // The reader was made for T.
  static <T> T read(ObjectReader reader, byte[] json) {
    return reading(() -> reader.readValue(orEmptyObject(json)));
  }

  static <T> T reading(Supplier<T> read) {
    try {
      return read.get();
    } catch (JacksonException e) {
      throw Problems.reading(e);
    } catch (NumberFormatException hugeExponent) {
      throw new BadJsonException("The JSON has a number that is out of range");
    }
  }

  /** What {@code of} passes to {@code genericInterface} at {@code index}; Object if it is raw. */
  public static JavaType typeArgument(Class<?> of, Class<?> genericInterface, int index) {
    TypeFactory types = JsonMappers.PLAIN.getTypeFactory();
    JavaType[] arguments = types.findTypeParameters(types.constructType(of), genericInterface);
    return index < arguments.length ? arguments[index] : types.constructType(Object.class);
  }

  /** The text of a body in UTF-8, less any byte order mark. */
  public static String text(byte[] json) {
    return reading(() -> Parsers.text(json, 0, json.length));
  }

  /** A parser of any JSON. It throws as Jackson does. */
  public static JsonParser parser(byte[] json) {
    return JsonMappers.PLAIN.createParser(orEmptyObject(json));
  }

  /**
   * A quick hash that white space, a byte order mark, escapes and the order of fields don't change.
   * It is stored, so it must never change.
   */
  public static long fingerprint(byte[] json) {
    try {
      return Fingerprint.of(json);
    } catch (JacksonException e) {
      throw Problems.reading(e);
    }
  }

  static byte[] orEmptyObject(byte[] json) {
    return isBlank(json) ? EMPTY_OBJECT : json;
  }

  /** Whether it begins with UTF-8's byte order mark. */
  static boolean hasMark(byte[] json) {
    return json.length >= 3
        && json[0] == (byte) 0xEF
        && json[1] == (byte) 0xBB
        && json[2] == (byte) 0xBF;
  }

  static boolean isBlank(byte[] json) {
    for (int i = hasMark(json) ? 3 : 0; i < json.length; i++) {
      if (json[i] != ' ' && json[i] != '\n' && json[i] != '\r' && json[i] != '\t') {
        return false;
      }
    }
    return true;
  }
}
