package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Output;
import dev.skald.core.wire.Sha256;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hashes what a client's body was read as. Unlike its JSON, that tells a set from a list and a
 * record from a map. The order of a set or a map does not change the hash, nor does a record's
 * field that has nothing in it, as one has that was added since. Stored rows rest on these hashes.
 */
public final class ValueDigest {
  /**
   * A longer member of a set is replaced by its hash, so that nothing is copied once for each
   * level.
   */
  private static final int LONGEST_MEMBER = 128;

  /** Writing a part as JSON takes far more memory than it took to read, so only so many are. */
  private static final int MOST_AS_JSON = 1000;

  /** A class's fields in order of their names, and short forms of all those names. */
  private record Shape(long name, List<Field> fields, List<Long> fieldNames) {}

  private static final ClassValue<Shape> SHAPES =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          List<Field> fields =
              type.isRecord()
                  ? Fields.stored(type).stream()
                      .sorted(Comparator.comparing(Field::getName))
                      .toList()
                  : List.of();
          return new Shape(
              hash(type.getName()),
              fields,
              fields.stream().map(field -> hash(field.getName())).toList());
        }
      };

  private final MessageDigest sha256 = Sha256.newDigest();
  private final Output out = new Output(128);
  private int asJson;

  private ValueDigest() {}

  /**
   * Gives 0 for a value with too many parts of other classes. It may run the application's code.
   */
  public static long of(String handler, @Nullable Object value) {
    ValueDigest digest = new ValueDigest();
    digest.write(value, digest.out.string(handler));
    digest.sha256.update(digest.out.array(), 0, digest.out.size());
    return digest.asJson > MOST_AS_JSON ? 0 : Bytes.getLong(digest.sha256.digest(), 0);
  }

  private static long hash(String name) {
    return Bytes.getLong(Sha256.newDigest().digest(name.getBytes(UTF_8)), 0);
  }

  private void write(@Nullable Object value, Output to) {
    switch (value) {
      case null -> to.u8('0');
      case Optional<?> optional -> write(optional.orElse(null), to.u8('?'));
      case Record record -> fields(record, to);
      case Map.Entry<?, ?> entry when isJdk(entry) -> {
        write(entry.getKey(), to.u8(':'));
        write(entry.getValue(), to);
      }
      case Map<?, ?> map when isJdk(map) -> members(map.entrySet(), to.u8('m'));
      case Set<?> set when isJdk(set) -> members(set, to.u8('s'));
      case Collection<?> items when isJdk(items) -> {
        to.u8('[').varint(items.size());
        items.forEach(item -> write(item, to));
      }
      case Long number -> to.u8('i').i64(number);
      case Integer number -> to.u8('i').i64(number);
      case Double number -> to.u8('d').i64(Double.doubleToLongBits(number));
      case Boolean flag -> to.u8('b').bool(flag);
      case BigDecimal number -> to.u8('#').string(number.stripTrailingZeros().toString());
      case String text -> {
        to.u8('"').varint(text.length());
        for (int i = 0; i < text.length(); i++) {
          to.varint(text.charAt(i)); // UTF-8 has no form for half a surrogate pair.
        }
      }
      case Enum<?> constant ->
          to.u8('e').i64(SHAPES.get(constant.getDeclaringClass()).name()).string(constant.name());
      default -> {
        if (++asJson <= MOST_AS_JSON) {
          to.u8('j').i64(SHAPES.get(value.getClass()).name());
          to.bytes(Mappers.STORE.writeValueAsBytes(value));
        }
      }
    }
  }

  private static boolean isJdk(Object value) {
    return Annotations.isJdk(value.getClass());
  }

  private void members(Set<?> members, Output to) {
    to.varint(members.size());
    List<byte[]> parts = new ArrayList<>(members.size());
    Output part = new Output(16);
    for (Object member : members) {
      write(member, part.clear());
      parts.add(part.size() > LONGEST_MEMBER ? sha256.digest(part.toBytes()) : part.toBytes());
    }
    parts.sort(Arrays::compare);
    parts.forEach(to::bytes);
  }

  private void fields(Record record, Output to) {
    Shape shape = SHAPES.get(record.getClass());
    to.u8('r').i64(shape.name());
    for (int i = 0; i < shape.fields().size(); i++) {
      Field field = shape.fields().get(i);
      Object value = Fields.get(field, record);
      if (!isBlank(field, value)) {
        write(value, to.bool(true).i64(shape.fieldNames().get(i)));
      }
    }
    to.bool(false);
  }

  private static boolean isBlank(Field field, @Nullable Object value) {
    return switch (value) {
      case null -> true;
      case Optional<?> optional -> optional.isEmpty();
      case Collection<?> items -> isJdk(items) && items.isEmpty();
      case Map<?, ?> map -> isJdk(map) && map.isEmpty();
      case Boolean flag -> field.getType().isPrimitive() && !flag;
      case Number number -> field.getType().isPrimitive() && number.doubleValue() == 0;
      default -> false;
    };
  }
}
