package dev.skald.model.deploy;

import dev.skald.api.Unknown;
import dev.skald.model.json.Json;
import dev.skald.model.value.StoredType;
import dev.skald.model.value.StoredType.Choice;
import dev.skald.model.value.StoredType.Constants;
import dev.skald.model.value.StoredType.Converted;
import dev.skald.model.value.StoredType.Mapping;
import dev.skald.model.value.StoredType.Maybe;
import dev.skald.model.value.StoredType.Raw;
import dev.skald.model.value.StoredType.Scalar;
import dev.skald.model.value.StoredType.Sequence;
import dev.skald.model.value.StoredType.Struct;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.Year;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/** Draws values of the types that {@link RandomShapes} gives. */
@SuppressWarnings({"NullAway", "unchecked"})
record RandomValues(Random random) {
  Object of(StoredType type) throws ReflectiveOperationException {
    if (!type.type().isPrimitive() && random.nextInt(12) == 0) {
      return null;
    }
    return present(type);
  }

  Object present(StoredType type) throws ReflectiveOperationException {
    return switch (type) {
      case Scalar scalar -> scalar(scalar.type().getSimpleName());
      case Constants constants -> pick(constants.type().getEnumConstants());
      case Maybe maybe -> optional(maybe);
      case Sequence items -> sequence(items);
      case Mapping map -> map(map);
      case Converted converted -> converted.from().apply(present(converted.stored()));
      case Choice choice -> present(pick(choice.members().values().toArray(StoredType[]::new)));
      case Struct struct -> record(struct);
      case Raw raw when raw.type() == JsonNode.class ->
          Json.mapper().readTree(pick("null", "1", "\"a\"", "[1,null]", "{\"a\":true}"));
      case Raw raw when raw.type() == Number.class -> pick(1, 2L, 0.5, BigDecimal.TEN);
      case Raw raw -> pick(1, 2L, 0.5, "a", true, List.of(1L), Map.of("a", 1));
    };
  }

  private Object scalar(String name) {
    return switch (name) {
      case "Void" -> null;
      case "boolean", "Boolean" -> random.nextBoolean();
      case "Byte" -> (byte) random.nextInt();
      case "int", "Integer" -> pick(0, 9, 10, -1, Integer.MAX_VALUE);
      case "long", "Long" -> pick(0L, 9L, 10L, Long.MAX_VALUE);
      case "BigInteger" -> BigInteger.TEN.pow(random.nextInt(30));
      case "BigDecimal" -> new BigDecimal(pick("1", "1.0", "0.1", "1E+400"));
      case "Float" -> pick(0.1f, 1f, Float.NaN, Float.MAX_VALUE);
      case "double", "Double" -> pick(0.1, 1.0, Double.NaN, Double.MAX_VALUE);
      case "String" -> pick("", "a", "1", "ZERO");
      case "Character" -> pick('a', '"');
      case "UUID" -> new UUID(random.nextLong(), 1);
      case "Instant" -> Instant.ofEpochMilli(pick(0, 1, 1000));
      case "Duration" -> Duration.ofSeconds(pick(9, 10, 60));
      case "Year" -> Year.of(pick(9, 2030));
      case "byte[]" -> pick(new byte[0], new byte[] {'h', 'i'});
      default -> throw new IllegalArgumentException(name);
    };
  }

  private Object optional(Maybe type) throws ReflectiveOperationException {
    Object content = random.nextInt(3) == 0 ? null : of(type.content());
    if (type.type() == OptionalInt.class) {
      return content == null ? OptionalInt.empty() : OptionalInt.of((int) content);
    } else if (type.type() == OptionalLong.class) {
      return content == null ? OptionalLong.empty() : OptionalLong.of((long) content);
    } else if (type.type() == OptionalDouble.class) {
      return content == null ? OptionalDouble.empty() : OptionalDouble.of((double) content);
    }
    return Optional.ofNullable(content);
  }

  private Object sequence(Sequence type) throws ReflectiveOperationException {
    int size = random.nextInt(4);
    if (type.type().isArray()) {
      Object array = Array.newInstance(type.type().componentType(), size);
      for (int i = 0; i < size; i++) {
        Array.set(array, i, of(type.item()));
      }
      return array;
    }
    Collection<Object> items =
        type.type() == List.class
            ? new ArrayList<>()
            : type.type() != Set.class
                ? (Collection<Object>) type.type().getConstructor().newInstance()
                : random.nextInt(4) == 0 ? new TreeSet<>() : new LinkedHashSet<>();
    for (int i = 0; i < size; i++) {
      items.add(of(type.item()));
    }
    return items;
  }

  private Object map(Mapping type) throws ReflectiveOperationException {
    Map<Object, Object> map =
        type.type() != Map.class
            ? (Map<Object, Object>) type.type().getConstructor().newInstance()
            : random.nextInt(4) == 0 ? new TreeMap<>() : new LinkedHashMap<>();
    for (int left = random.nextInt(4); left > 0; left--) {
      map.put(of(type.key()), of(type.value()));
    }
    return map;
  }

  private Object record(Struct type) throws ReflectiveOperationException {
    List<Object> parts = new ArrayList<>();
    for (StoredType.Field field : type.fields()) {
      parts.add(of(field.type()));
    }
    if (type.keepsUnknown()) {
      parts.add(Unknown.NONE);
    }
    Constructor<?> constructor = type.type().getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    return constructor.newInstance(parts.toArray());
  }

  @SafeVarargs
  private <T> T pick(T... all) {
    return all[random.nextInt(all.length)];
  }
}
