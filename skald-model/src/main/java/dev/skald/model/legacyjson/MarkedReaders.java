package dev.skald.model.legacyjson;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;

/** Has Jackson heed {@link ClassMarks}, wherever the declared type leaves the class open. */
final class MarkedReaders extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** Stands for a declared {@code Map}, which Jackson would not tell from a LinkedHashMap. */
  static class AnyMap<K, V> extends LinkedHashMap<K, V> {
    private static final long serialVersionUID = 1;
  }

  /** Stands for a declared {@code SequencedMap}, which an EnumMap is not. */
  static final class AnySequencedMap<K, V> extends AnyMap<K, V> {
    private static final long serialVersionUID = 1;
  }

  /** Stands for a declared {@code Set} or {@code SequencedSet}. */
  static final class AnySet<E> extends LinkedHashSet<E> {
    private static final long serialVersionUID = 1;
  }

  static JacksonModule module() {
    return new SimpleModule("marks")
        .addAbstractTypeMapping(Map.class, AnyMap.class)
        .addAbstractTypeMapping(Set.class, AnySet.class)
        .addAbstractTypeMapping(SequencedMap.class, AnySequencedMap.class)
        .addAbstractTypeMapping(SequencedSet.class, AnySet.class)
        .setDeserializerModifier(new MarkedReaders());
  }

  @Override
  public ValueDeserializer<?> modifyMapDeserializer(
      DeserializationConfig config,
      MapType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> standard) {
    JavaType key = type.getKeyType();
    Class<?> enumKey =
        type.hasRawClass(AnyMap.class) && key.isEnumType() ? key.getRawClass() : null;
    return type.isTypeOrSubTypeOf(AnyMap.class) ? new Reader(standard, enumKey) : standard;
  }

  @Override
  public ValueDeserializer<?> modifyCollectionDeserializer(
      DeserializationConfig config,
      CollectionType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> standard) {
    return type.hasRawClass(AnySet.class) ? new Reader(standard, null) : standard;
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    return bean.getBeanClass().isAssignableFrom(Number.class)
        ? new Reader(standard, null)
        : standard;
  }

  private static final class Reader extends DelegatingDeserializer {
    /** Set if Jackson would have read the declared type as an EnumMap. */
    private final @Nullable Class<?> enumKey;

    Reader(ValueDeserializer<?> standard, @Nullable Class<?> enumKey) {
      super(standard);
      this.enumKey = enumKey;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new Reader(standard, enumKey);
    }

    @Override
    public @Nullable Object getEmptyValue(DeserializationContext context) {
      return withoutStandIn(super.getEmptyValue(context), keys -> false);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      // Jackson's reader of Object takes all that is nested in one go.
      boolean untyped = handledType() == Object.class;
      Object value =
          untyped && parser.hasToken(JsonToken.START_OBJECT)
              ? readMap(parser, context)
              : untyped && parser.hasToken(JsonToken.START_ARRAY)
                  ? readList(parser, context)
                  : super.deserialize(parser, context);
      return asMarked(value, parser, context);
    }

    @Override
    public @Nullable Object deserializeWithType(
        JsonParser parser, DeserializationContext context, TypeDeserializer tags) {
      return asMarked(super.deserializeWithType(parser, context, tags), parser, context);
    }

    private Map<String, @Nullable Object> readMap(
        JsonParser parser, DeserializationContext context) {
      Map<String, @Nullable Object> map = new AnyMap<>();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        map.put(name, deserialize(parser, context));
      }
      return map;
    }

    private List<@Nullable Object> readList(JsonParser parser, DeserializationContext context) {
      List<@Nullable Object> list = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        list.add(deserialize(parser, context));
      }
      return list;
    }

    private @Nullable Object asMarked(
        @Nullable Object value, JsonParser parser, DeserializationContext context) {
      ClassMarks marks = (ClassMarks) context.getAttribute(ClassMarks.class);
      return value instanceof Number number
          ? marks.number(parser, number)
          : withoutStandIn(value, keys -> marks.sorts(parser, keys));
    }

    private @Nullable Object withoutStandIn(@Nullable Object value, Predicate<Set<?>> sorts) {
      return switch (value) {
        case AnyMap<?, ?> map -> sorts.test(map.keySet()) ? new TreeMap<>(map) : unmarked(map);
        case AnySet<?> set -> sorts.test(set) ? new TreeSet<>(set) : new LinkedHashSet<>(set);
        case null, default -> value;
      };
    }

    @SuppressWarnings({"unchecked", "rawtypes"}) // The keys were read as that enum.
    private Map<?, ?> unmarked(Map<?, ?> read) {
      Map map = enumKey == null ? new LinkedHashMap<>() : new EnumMap(enumKey);
      map.putAll(read);
      return map;
    }
  }
}
