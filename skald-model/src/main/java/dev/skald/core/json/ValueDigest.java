package dev.skald.core.json;

import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Output;
import dev.skald.core.wire.Sha256;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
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
  /** A longer part is replaced by its hash, so that nothing is copied once for each level. */
  private static final int LONGEST_PART = 128;

  private final MessageDigest sha256 = Sha256.newDigest();

  private ValueDigest() {}

  /** It may run the application's code. */
  public static long of(String handler, @Nullable Object value) {
    ValueDigest digest = new ValueDigest();
    Output all = new Output(128).string(handler).raw(digest.part(value));
    return Bytes.getLong(digest.sha256.digest(all.toBytes()), 0);
  }

  private byte[] part(@Nullable Object value) {
    Output out = new Output(32);
    switch (value) {
      case null -> out.u8('0');
      case Optional<?> optional -> out.u8('?').raw(part(optional.orElse(null)));
      case Record record -> fields(record, out.u8('r').string(record.getClass().getName()));
      case Map.Entry<?, ?> entry when isJdk(entry) ->
          out.u8(':').raw(part(entry.getKey())).raw(part(entry.getValue()));
      case Map<?, ?> map when isJdk(map) -> items(map.entrySet(), out.u8('{'));
      case Collection<?> items when isJdk(items) -> items(items, out.u8('['));
      case Long number -> out.u8('i').i64(number);
      case Integer number -> out.u8('i').i64(number);
      case BigDecimal number -> out.u8('#').string(number.stripTrailingZeros().toString());
      case String text -> {
        out.u8('"');
        text.chars().forEach(out::varint); // UTF-8 has no form for half a surrogate pair.
      }
      case Enum<?> constant ->
          out.u8('e').string(constant.getDeclaringClass().getName()).string(constant.name());
      default ->
          out.u8('j')
              .string(value.getClass().getName())
              .raw(Mappers.STORE.writeValueAsBytes(value));
    }
    byte[] bytes = out.toBytes();
    return new Output(40)
        .varint(bytes.length)
        .raw(bytes.length > LONGEST_PART ? sha256.digest(bytes) : bytes)
        .toBytes();
  }

  private static boolean isJdk(Object value) {
    return Annotations.isJdk(value.getClass());
  }

  private void items(Collection<?> items, Output out) {
    List<byte[]> parts = new ArrayList<>(items.size());
    items.forEach(item -> parts.add(part(item)));
    if (items instanceof Set<?>) {
      parts.sort(Arrays::compare);
    }
    parts.forEach(out::raw);
  }

  private void fields(Record record, Output out) {
    List<byte[]> parts = new ArrayList<>();
    for (Field field : Fields.stored(record.getClass())) {
      Object value = Fields.get(field, record);
      if (!isBlank(field, value)) {
        parts.add(new Output(64).string(field.getName()).raw(part(value)).toBytes());
      }
    }
    parts.sort(Arrays::compare);
    parts.forEach(out::raw);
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
