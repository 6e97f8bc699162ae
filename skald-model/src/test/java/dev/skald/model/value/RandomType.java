package dev.skald.model.value;

import dev.skald.api.Unknown;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A type that several builds have, each with more fields, constants and members than the last. Its
 * values are modelled apart from any build's classes: a record is a {@link Row}, a constant is its
 * number, and an optional is its content.
 */
@SuppressWarnings("NullAway")
sealed interface RandomType {
  /** A record's stored fields, by name. */
  record Row(Struct type, Map<String, @Nullable Object> fields) {}

  /** One build, whose classes are nested in {@code outer}. */
  record Build(int number, Class<?> outer) {
    Class<?> classOf(String name) {
      try {
        return Class.forName(outer.getName() + "$" + name, true, outer.getClassLoader());
      } catch (ClassNotFoundException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /** What a build meets as it reads a value. */
  final class Meeting {
    final int build;
    boolean unreadable;
    boolean wouldErase;

    Meeting(int build) {
      this.build = build;
    }
  }

  record Scalar(RandomScalar scalar) implements RandomType {}

  /** It has the constants C0 to Cn in build n. */
  record Constants(String name) implements RandomType {}

  record Maybe(RandomType content) implements RandomType {}

  record Items(RandomType item) implements RandomType {}

  record Entries(RandomScalar key, RandomType value) implements RandomType {}

  /** Build n has the first n + 1 of its members. */
  record Choice(String name, List<Struct> members) implements RandomType {}

  /** {@code prefix} has its annotations, which give it {@code absent} in older values. */
  record Field(String name, int since, String prefix, RandomType type, @Nullable Object absent) {}

  record Struct(String name, List<Field> fields, boolean keepsUnknown) implements RandomType {
    List<Field> fieldsIn(int build) {
      return fields.stream().filter(field -> field.since <= build).toList();
    }

    String declaration(int build, String suffix) {
      List<String> components = new ArrayList<>();
      fieldsIn(build).forEach(f -> components.add(f.prefix + f.type.source() + " " + f.name));
      if (keepsUnknown) {
        components.add("Unknown rest");
      }
      return "record %s(%s) %s {}%n".formatted(name, String.join(", ", components), suffix);
    }
  }

  default String source() {
    return switch (this) {
      case Scalar type -> type.scalar.source();
      case Constants type -> type.name;
      case Maybe type -> "Optional<" + type.content.source() + ">";
      case Items type -> "List<" + type.item.source() + ">";
      case Entries type -> "Map<" + type.key.source() + ", " + type.value.source() + ">";
      case Choice type -> type.name;
      case Struct type -> type.name;
    };
  }

  /** A value that {@code build} could make. */
  default @Nullable Object next(Random random, int build) {
    if (random.nextInt(10) == 0 && !(this instanceof Scalar type && type.scalar.isPrimitive())) {
      return null;
    }
    return switch (this) {
      case Scalar type -> type.scalar.next().apply(random);
      case Constants type -> random.nextInt(4) == 0 ? random.nextInt(build + 1) : 0;
      case Maybe type -> type.content.next(random, build);
      case Items type -> {
        List<Object> items = new ArrayList<>();
        random.ints(random.nextInt(3)).forEach(i -> items.add(type.item.next(random, build)));
        yield items;
      }
      case Entries type -> {
        Map<Object, Object> map = new LinkedHashMap<>();
        for (int left = random.nextInt(3); left > 0; left--) {
          map.put(type.key.next().apply(random), type.value.next(random, build));
        }
        yield map;
      }
      case Choice type ->
          type.members
              .get(random.nextInt(4) == 0 ? random.nextInt(build + 1) : 0)
              .next(random, build);
      case Struct type -> {
        Map<String, Object> fields = new LinkedHashMap<>();
        type.fieldsIn(build)
            .forEach(field -> fields.put(field.name, field.type.next(random, build)));
        yield new Row(type, fields);
      }
    };
  }

  /** The value once that build has read it and written it back: it has gained absent fields. */
  default @Nullable Object rewritten(@Nullable Object value, Meeting meeting) {
    if (value == null) {
      return null;
    }
    return switch (this) {
      case Scalar type -> value;
      case Constants type -> {
        meeting.unreadable |= (int) value > meeting.build;
        yield value;
      }
      case Maybe type -> type.content.rewritten(value, meeting);
      case Items type -> mapItems(value, item -> type.item.rewritten(item, meeting));
      case Entries type -> mapValues(value, each -> type.value.rewritten(each, meeting));
      case Choice type -> {
        meeting.unreadable |= type.members.indexOf(((Row) value).type) > meeting.build;
        yield ((Row) value).type.rewritten(value, meeting);
      }
      case Struct type -> {
        Map<String, Object> fields = new LinkedHashMap<>(((Row) value).fields);
        for (Field field : type.fieldsIn(meeting.build)) {
          fields.put(
              field.name,
              field.type.rewritten(fields.getOrDefault(field.name, field.absent), meeting));
        }
        meeting.wouldErase |=
            fields.size() > type.fieldsIn(meeting.build).size()
                && !type.keepsUnknown
                && !type.name.equals("State");
        yield new Row(type, fields);
      }
    };
  }

  /** The value in that build's classes, with no unknown fields. */
  default @Nullable Object toJava(@Nullable Object value, Build build) {
    if (this instanceof Maybe type) {
      return Optional.ofNullable(type.content.toJava(value, build));
    } else if (value == null) {
      return null;
    }
    return switch (this) {
      case Constants type -> build.classOf(type.name).getEnumConstants()[(int) value];
      case Items type -> mapItems(value, item -> type.item.toJava(item, build));
      case Entries type -> mapValues(value, each -> type.value.toJava(each, build));
      case Choice type -> ((Row) value).type.toJava(value, build);
      case Struct type -> {
        List<Object> parts = new ArrayList<>();
        for (Field field : type.fieldsIn(build.number)) {
          parts.add(field.type.toJava(((Row) value).fields.get(field.name), build));
        }
        if (type.keepsUnknown) {
          parts.add(Unknown.NONE);
        }
        yield construct(build.classOf(type.name), parts);
      }
      default -> value;
    };
  }

  /** A copy in which every {@link Unknown} is empty. */
  static @Nullable Object withoutUnknown(@Nullable Object value) {
    return switch (value) {
      case Unknown unknown -> Unknown.NONE;
      case Record record ->
          construct(record.getClass(), mapItems(partsOf(record), RandomType::withoutUnknown));
      case Optional<?> optional -> optional.map(RandomType::withoutUnknown);
      case List<?> items -> mapItems(items, RandomType::withoutUnknown);
      case Map<?, ?> map -> mapValues(map, RandomType::withoutUnknown);
      case null, default -> value;
    };
  }

  static List<Object> partsOf(Object record) {
    List<Object> parts = new ArrayList<>();
    try {
      for (RecordComponent component : record.getClass().getRecordComponents()) {
        component.getAccessor().setAccessible(true);
        parts.add(component.getAccessor().invoke(record));
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
    return parts;
  }

  static Object construct(Class<?> record, List<Object> parts) {
    Constructor<?> constructor = record.getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    try {
      return constructor.newInstance(parts.toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static List<Object> mapItems(Object list, UnaryOperator<Object> change) {
    return ((List<?>) list).stream().map(change).collect(Collectors.toCollection(ArrayList::new));
  }

  private static Map<Object, Object> mapValues(Object map, UnaryOperator<Object> change) {
    Map<Object, Object> changed = new LinkedHashMap<>();
    ((Map<?, ?>) map).forEach((key, value) -> changed.put(key, change.apply(value)));
    return changed;
  }
}
