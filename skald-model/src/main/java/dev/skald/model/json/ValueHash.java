package dev.skald.model.json;

import dev.skald.model.value.StoredType;
import dev.skald.model.value.StoredType.Choice;
import dev.skald.model.value.StoredType.Constants;
import dev.skald.model.value.StoredType.Converted;
import dev.skald.model.value.StoredType.Field;
import dev.skald.model.value.StoredType.Mapping;
import dev.skald.model.value.StoredType.Maybe;
import dev.skald.model.value.StoredType.Raw;
import dev.skald.model.value.StoredType.Scalar;
import dev.skald.model.value.StoredType.Sequence;
import dev.skald.model.value.StoredType.Struct;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.Sha256;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Hashes the values of one stored type with SHA-256. Equal values have one hash, however they were
 * spelt: the order of fields, sets and maps makes no difference, nor does the class of a number.
 * Hashes can be compared only if their types have one {@link #shape}. Both are stored, so they must
 * never change.
 */
public final class ValueHash {
  /** A longer member of a set is replaced by its hash, so that no level copies it again. */
  private static final int LONGEST_MEMBER = 128;

  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Sha256::newDigest);

  /** Writes a value that is not null, in a form of which no other is the beginning. */
  private interface Form {
    void write(Object value, Output out);
  }

  private final Map<StoredType, Form> forms = new HashMap<>();
  private final UnaryOperator<Object> asRaw;
  private final Form root;
  private final int shape;

  ValueHash(StoredType type) {
    this(type, value -> value);
  }

  /** {@code asRaw} gives what to hash for a value whose type is not declared. */
  ValueHash(StoredType type, UnaryOperator<Object> asRaw) {
    this.asRaw = asRaw;
    root = formOf(type);
    Output out = describe(type, new HashMap<>(), new Output(256));
    shape = (int) (ofBytes(out.array(), out.size()) >> 1);
  }

  /** A hash of all in the type that decides what a value's hash is. */
  int shape() {
    return shape;
  }

  private static Output describe(StoredType type, Map<StoredType, Integer> met, Output out) {
    if (type instanceof Struct || type instanceof Choice) {
      Integer earlier = met.putIfAbsent(type, met.size());
      if (earlier != null) {
        return out.u8('#').varint(earlier);
      }
    }
    Map<String, StoredType> named = new TreeMap<>();
    switch (type) {
      case Maybe maybe -> describe(maybe.content(), met, out);
      case Converted converted -> describe(converted.stored(), met, out);
      case Scalar scalar ->
          out.u8('.').string(scalar.kind() == Scalar.Kind.TEXT ? type.type().getSimpleName() : "");
      case Constants constants -> out.u8('e');
      case Raw raw -> out.u8('*');
      case Sequence items -> describe(items.item(), met, out.u8(items.isSet() ? 's' : '['));
      case Mapping map -> describe(map.value(), met, describe(map.key(), met, out.u8('m')));
      case Struct struct -> {
        out.u8('{').varint(struct.fields().size());
        struct.fields().forEach(field -> named.put(field.name(), field.type()));
      }
      case Choice choice -> {
        out.u8('@').varint(choice.members().size());
        named.putAll(choice.members());
      }
    }
    named.forEach((name, part) -> describe(part, met, out.string(name)));
    return out;
  }

  /** Never 0. It may run the application's {@code storeAs} functions. */
  long of(@Nullable Object value) {
    Output out = new Output(96);
    write(root, value, out);
    return ofBytes(out.array(), out.size());
  }

  /** The hash of the first {@code length} bytes. */
  public static long ofBytes(byte[] bytes, int length) {
    MessageDigest sha256 = SHA_256.get();
    sha256.reset(); // A stack overflow may have left it half used.
    sha256.update(bytes, 0, length);
    return Bytes.getLong(sha256.digest(), 0) | 1;
  }

  private static void write(Form form, @Nullable Object value, Output out) {
    if (value == null) {
      out.u8('0');
    } else {
      form.write(value, out);
    }
  }

  private Form formOf(StoredType type) {
    Form known = forms.get(type);
    return known != null
        ? known
        : switch (type) {
          case Scalar scalar -> ValueHash::single;
          case Raw raw -> (value, out) -> raw(asRaw.apply(value), out);
          case Constants constants ->
              (value, out) -> text(constants.names().get(((Enum<?>) value).ordinal()), out);
          case Maybe maybe -> {
            Form content = formOf(maybe.content());
            yield (value, out) -> write(content, StoredType.Maybe.contentOf(value), out);
          }
          case Converted converted -> {
            Form stored = formOf(converted.stored());
            yield (value, out) -> write(stored, converted.to().apply(value), out);
          }
          case Sequence items -> sequence(items, formOf(items.item()));
          case Mapping map -> {
            Form key = formOf(map.key());
            Form item = formOf(map.value());
            yield (value, out) -> entries(((Map<?, ?>) value).entrySet(), key, item, out);
          }
          case Struct struct -> struct(struct);
          case Choice choice -> choice(choice);
        };
  }

  private Form struct(Struct struct) {
    Field[] fields =
        struct.fields().stream().sorted(Comparator.comparing(Field::name)).toArray(Field[]::new);
    Form[] parts = new Form[fields.length];
    Function<Object, @Nullable Object[]> values = Field.valuesOf(fields);
    Form form = (record, out) -> fields(values.apply(record), parts, out);
    forms.put(struct, form);
    for (int i = 0; i < parts.length; i++) {
      parts[i] = formOf(fields[i].type());
    }
    return form;
  }

  /** Their names are part of the shape. */
  private static void fields(@Nullable Object[] values, Form[] parts, Output out) {
    out.u8('{');
    for (int i = 0; i < parts.length; i++) {
      write(parts[i], values[i], out);
    }
  }

  private Form choice(Choice choice) {
    Map<String, Form> members = new HashMap<>();
    Form form =
        (value, out) -> {
          for (Map.Entry<String, StoredType> member : choice.members().entrySet()) {
            if (member.getValue().type().isInstance(value)) {
              text(member.getKey(), out.u8('@'));
              Objects.requireNonNull(members.get(member.getKey())).write(value, out);
              return;
            }
          }
          throw new BadJsonException(value.getClass().getName() + " can't be stored");
        };
    forms.put(choice, form);
    choice.members().forEach((tag, member) -> members.put(tag, formOf(member)));
    return form;
  }

  private static Form sequence(Sequence type, Form item) {
    if (type.isSet()) {
      return (set, out) ->
          inAnyOrder((Collection<?>) set, (each, to) -> write(item, each, to), out.u8('['));
    } else if (!type.type().isArray()) {
      return (items, out) -> inOrder((Iterable<?>) items, item, out);
    }
    return (array, out) -> {
      out.u8('[');
      for (int i = 0; i < Array.getLength(array); i++) {
        write(item, Array.get(array, i), out);
      }
      out.u8(']');
    };
  }

  private static void inOrder(Iterable<?> items, Form item, Output out) {
    out.u8('[');
    for (Object each : items) {
      write(item, each, out);
    }
    out.u8(']');
  }

  private static void entries(
      Collection<? extends Map.Entry<?, ?>> entries, Form key, Form item, Output out) {
    inAnyOrder(
        entries,
        (entry, to) -> {
          write(key, entry.getKey(), to);
          write(item, entry.getValue(), to);
        },
        out.u8('m'));
  }

  private static <T> void inAnyOrder(
      Collection<T> members, BiConsumer<T, Output> form, Output out) {
    List<byte[]> sorted = new ArrayList<>(members.size());
    Output one = new Output(32);
    for (T member : members) {
      form.accept(member, one.clear());
      sorted.add(
          one.size() <= LONGEST_MEMBER
              ? one.toBytes()
              : new Output(33).u8('h').raw(Sha256.newDigest().digest(one.toBytes())).toBytes());
    }
    sorted.sort(Arrays::compare);
    sorted.forEach(out::raw);
    out.u8(']');
  }

  private static void raw(Object value, Output out) {
    switch (value) {
      case Map<?, ?> map -> entries(map.entrySet(), ValueHash::raw, ValueHash::raw, out);
      case JsonNode tree when tree.isObject() ->
          entries(tree.properties(), ValueHash::raw, ValueHash::raw, out);
      case JsonNode tree when tree.isNull() -> out.u8('0');
      case JsonNode tree when tree.isNumber() -> single(tree.numberValue(), out);
      case JsonNode tree when tree.isBoolean() -> single(tree.booleanValue(), out);
      case JsonNode tree when !tree.isArray() -> text(tree.asString(), out);
      case Iterable<?> items -> inOrder(items, ValueHash::raw, out);
      default -> single(value, out);
    }
  }

  @SuppressWarnings("JavaUtilDate") // Applications may store one.
  private static void single(Object value, Output out) {
    if (value instanceof String text) {
      text(text, out);
    } else if (value instanceof Long || value instanceof Integer) {
      whole(((Number) value).longValue(), out);
    } else if (value instanceof Boolean flag) {
      out.u8(flag ? 't' : 'f');
    } else if (value instanceof Number number) {
      number(number, out);
    } else if (value instanceof Date date) {
      whole(date.getTime(), out);
    } else if (value instanceof byte[] bytes) {
      out.u8('b').bytes(bytes);
    } else {
      text(value.toString(), out);
    }
  }

  private static void number(Number number, Output out) {
    if ((number instanceof Double || number instanceof Float)
        && !Double.isFinite(number.doubleValue())) {
      text(number.toString(), out);
      return;
    }
    BigDecimal exact = new BigDecimal(number.toString()).stripTrailingZeros();
    if (exact.scale() <= 0
        && exact.precision() - exact.scale() <= 19
        && exact.toBigInteger().bitLength() < Long.SIZE) {
      whole(exact.longValue(), out);
    } else {
      text(exact.toString(), out.u8('#'));
    }
  }

  private static void whole(long number, Output out) {
    out.u8('i').i64(number);
  }

  /** Each char by itself, since UTF-8 has no form for half a surrogate pair. */
  private static void text(String text, Output out) {
    int length = text.length();
    byte[] to = out.u8('"').varint(length).reserve(length).array();
    int start = out.size();
    int ascii = 0;
    for (; ascii < length && text.charAt(ascii) < 0x80; ascii++) {
      to[start + ascii] = (byte) text.charAt(ascii);
    }
    out.resize(start + ascii);
    for (int i = ascii; i < length; i++) {
      out.varint(text.charAt(i));
    }
  }
}
