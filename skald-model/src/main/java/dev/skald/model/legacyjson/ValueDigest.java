package dev.skald.model.legacyjson;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.Sha256;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAmount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;

/**
 * Hashes what a client's body was read as. Unlike its JSON, that tells a set from a list and a
 * record from a map. The order of a set or a map does not change the hash, nor does the name of a
 * declared class, nor a field that has the value which it would get if it had been added since.
 * Stored rows rest on these hashes.
 */
public final class ValueDigest {
  /**
   * A longer member of a set is replaced by its hash, so that nothing is copied once for each
   * level.
   */
  private static final int LONGEST_MEMBER = 128;

  /** Writing a part as JSON takes far more memory than it took to read, so only so many are. */
  private static final int MOST_AS_JSON = 1000;

  private static final JavaType ANY = OldReader.MAPPER.constructType(Object.class);

  /** {@code name} is a short form of the field's. */
  private record Part(Field field, long name, JavaType type, Predicate<@Nullable Object> blank) {}

  /**
   * A class, with its fields in order of their names.
   *
   * @param parts null if it is hashed as JSON
   * @param subtype whether JSON may choose it from among others, even for a whole body
   */
  private record Shape(long name, @Nullable List<Part> parts, boolean subtype) {}

  private static final ClassValue<Shape> SHAPES =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          boolean subtype =
              Stream.concat(
                      Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
                  .anyMatch(parent -> !Annotations.isJdk(parent) && Annotations.any(parent));
          return new Shape(
              hash(type.getName()),
              type.isRecord() || isPlainClass(type) ? partsOf(type) : null,
              subtype);
        }
      };

  private final MessageDigest sha256 = Sha256.newDigest();
  private final Output out = new Output(128);
  private int asJson;

  /** The instances of ordinary classes that are being hashed, since those may form a cycle. */
  private final Set<Object> enclosing = Collections.newSetFromMap(new IdentityHashMap<>(0));

  private ValueDigest() {}

  /**
   * Gives 0 for a value with too many parts of other classes, or with one that only its field's
   * serializer can write. It may run the application's code.
   */
  public static long of(String handler, @Nullable Object value) {
    ValueDigest digest = new ValueDigest();
    try {
      JavaType type =
          value == null || isJdk(value) || SHAPES.get(value.getClass()).subtype()
              ? ANY
              : OldReader.MAPPER.constructType(value.getClass());
      digest.write(value, type, digest.out.string(handler));
    } catch (JacksonException | OldJsonException | LinkageError unwritable) {
      return 0;
    }
    digest.sha256.update(digest.out.array(), 0, digest.out.size());
    return digest.asJson > MOST_AS_JSON ? 0 : Bytes.getLong(digest.sha256.digest(), 0);
  }

  private static long hash(String name) {
    return Bytes.getLong(Sha256.newDigest().digest(name.getBytes(UTF_8)), 0);
  }

  /** Whether its fields are all that its JSON has. */
  private static boolean isPlainClass(Class<?> type) {
    Class<?> base = type;
    while (base != null && !Annotations.isJdk(base)) {
      base = base.getSuperclass();
    }
    return base == Object.class
        && !type.isArray()
        && !JsonNode.class.isAssignableFrom(type)
        && !Iterable.class.isAssignableFrom(type)
        && !Map.class.isAssignableFrom(type)
        && !Fields.stored(type).isEmpty()
        && Fields.stored(type).equals(Fields.all(type))
        && !Annotations.any(type);
  }

  private static List<Part> partsOf(Class<?> type) {
    Map<String, RecordField> components = new HashMap<>();
    if (type.isRecord()) {
      Iterator<RecordField> declared =
          RecordField.of(OldReader.MAPPER.constructType(type)).iterator();
      for (RecordComponent component : type.getRecordComponents()) {
        components.put(component.getName(), declared.next());
      }
    }
    return Fields.stored(type).stream()
        .sorted(Comparator.comparing(Field::getName))
        .map(
            field ->
                new Part(
                    field,
                    hash(field.getName()),
                    OldReader.MAPPER.constructType(field.getGenericType()),
                    blankOf(field, components.get(field.getName()))))
        .toList();
  }

  /** Tests for what {@link MissingFields} gives a message's field. */
  private static Predicate<@Nullable Object> blankOf(Field field, @Nullable RecordField component) {
    if (component != null && component.added() != null) {
      Object added = OldReader.readAlone(component.added(), component.type());
      return value -> Objects.deepEquals(value, added);
    }
    boolean primitive = field.getType().isPrimitive();
    boolean required = component != null && !component.nullable();
    return value ->
        switch (value) {
          case null -> true;
          case Optional<?> optional -> optional.isEmpty();
          case OptionalInt optional -> optional.isEmpty();
          case OptionalLong optional -> optional.isEmpty();
          case OptionalDouble optional -> optional.isEmpty();
          case Boolean flag -> primitive && !flag;
          case Character letter -> primitive && letter == 0;
          case Number number -> primitive && number.doubleValue() == 0;
          default -> required && field.getType() != Object.class && isEmpty(value);
        };
  }

  private static boolean isEmpty(Object value) {
    return switch (value) {
      case String text -> text.isEmpty();
      case Collection<?> items -> isJdk(items) && items.isEmpty();
      case Map<?, ?> map -> isJdk(map) && map.isEmpty();
      default -> value.getClass().isArray() && Array.getLength(value) == 0;
    };
  }

  private void write(@Nullable Object value, JavaType type, Output to) {
    JavaType content = Objects.requireNonNullElse(type.getContentType(), ANY);
    switch (value) {
      case null -> to.u8('0');
      case Optional<?> optional -> write(optional.orElse(null), content, to.u8('?'));
      case Map.Entry<?, ?> entry when isJdk(entry) -> {
        write(entry.getKey(), Objects.requireNonNullElse(type.getKeyType(), ANY), to.u8(':'));
        write(entry.getValue(), content, to);
      }
      case Map<?, ?> map when isJdk(map) -> members(map.entrySet(), type, to.u8('m'));
      case Set<?> set when isJdk(set) -> members(set, content, to.u8('s'));
      case Collection<?> items when isJdk(items) -> {
        to.u8('[').varint(items.size());
        items.forEach(item -> write(item, content, to));
      }
      case Long number -> to.u8('i').i64(number);
      case Integer number -> to.u8('i').i64(number);
      case Short number -> to.u8('i').i64(number);
      case Byte number -> to.u8('i').i64(number);
      case Double number -> to.u8('d').i64(Double.doubleToLongBits(number));
      case Float number -> to.u8('d').i64(Double.doubleToLongBits(number));
      case Boolean flag -> to.u8('b').bool(flag);
      case BigDecimal number -> to.u8('#').string(number.stripTrailingZeros().toString());
      case UUID id -> to.u8('u').i64(id.getMostSignificantBits()).i64(id.getLeastSignificantBits());
      case Instant time -> to.u8('t').i64(time.getEpochSecond()).varint(time.getNano());
      case String text -> {
        to.u8('"').varint(text.length());
        for (int i = 0; i < text.length(); i++) {
          to.varint(text.charAt(i)); // UTF-8 has no form for half a surrogate pair.
        }
      }
      case Enum<?> constant ->
          to.u8('e').i64(nameOf(constant.getDeclaringClass(), type)).string(constant.name());
      case Temporal time when isJdk(time) -> to.u8('T').string(time.toString());
      case TemporalAmount span when isJdk(span) -> to.u8('T').string(span.toString());
      default -> object(value, nameOf(value.getClass(), type), to);
    }
  }

  /** A class's name counts only where another class could stand. */
  private static long nameOf(Class<?> actual, JavaType declared) {
    return declared.hasRawClass(actual) ? 0 : SHAPES.get(actual).name();
  }

  private static boolean isJdk(Object value) {
    return Annotations.isJdk(value.getClass());
  }

  private void members(Set<?> members, JavaType type, Output to) {
    to.varint(members.size());
    List<byte[]> parts = new ArrayList<>(members.size());
    Output part = new Output(16);
    for (Object member : members) {
      write(member, type, part.clear());
      parts.add(part.size() > LONGEST_MEMBER ? sha256.digest(part.toBytes()) : part.toBytes());
    }
    parts.sort(Arrays::compare);
    parts.forEach(to::bytes);
  }

  private void object(Object value, long name, Output to) {
    List<Part> parts = SHAPES.get(value.getClass()).parts();
    if (parts == null) {
      if (++asJson <= MOST_AS_JSON) {
        to.u8('j').i64(name).bytes(OldReader.MAPPER.writeValueAsBytes(value));
      }
    } else if (value instanceof Record) {
      fields(value, parts, to.u8('r').i64(name));
    } else if (asJson <= MOST_AS_JSON && enclosing.add(value)) {
      fields(value, parts, to.u8('r').i64(name));
      enclosing.remove(value);
    } else {
      asJson = MOST_AS_JSON + 1; // A cycle has no hash.
    }
  }

  private void fields(Object owner, List<Part> parts, Output to) {
    for (Part part : parts) {
      Object value = Fields.get(part.field(), owner);
      if (!part.blank().test(value)) {
        write(value, part.type(), to.bool(true).i64(part.name()));
      }
    }
    to.bool(false);
  }
}
