package dev.skald.model.value;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Conversion;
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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;

/** Checks each of an application's types once, and builds its coder. Threads may share it. */
public final class ValueTypes {
  /** For every application that declares no conversion. */
  public static final ValueTypes PLAIN = new ValueTypes(Map.of());

  record Compiled(StoredType model, Coder coder) {}

  private final Map<Class<?>, Conversion<?, ?>> conversions;
  private final Map<JavaType, Compiled> compiled = new ConcurrentHashMap<>();
  private final Map<Class<?>, Coder> undeclared = new ConcurrentHashMap<>();

  /** Those that are first met at run time may be met often. */
  private final Map<JavaType, IllegalArgumentException> refusals = new ConcurrentHashMap<>();

  private ValueTypes(Map<Class<?>, Conversion<?, ?>> conversions) {
    this.conversions = conversions;
  }

  public static ValueTypes with(List<Conversion<?, ?>> declared) {
    Map<Class<?>, Conversion<?, ?>> conversions = new HashMap<>();
    for (Conversion<?, ?> conversion : declared) {
      Class<?> type = conversion.type();
      if (conversions.put(type, conversion) != null) {
        throw new IllegalArgumentException("storeAs is declared twice for " + type.getName());
      } else if (type.isPrimitive()) {
        throw new IllegalArgumentException("storeAs can't change how " + type + " is stored");
      }
    }
    return conversions.isEmpty() ? PLAIN : new ValueTypes(conversions);
  }

  boolean converts(Class<?> type) {
    return conversions.containsKey(type);
  }

  /** Throws IllegalArgumentException, naming the field and the remedy, if it can't be stored. */
  Compiled compile(JavaType type) {
    Compiled known = compiled.get(type);
    if (known != null) {
      return known;
    }
    if (!refusals.containsKey(type)) {
      try {
        // Not under the map's lock, since @Added runs the application's constructors.
        Compiled built = build(type);
        compiled.put(type, built);
        return built;
      } catch (IllegalArgumentException refused) {
        refusals.put(type, refused);
      }
    }
    throw requireNonNull(refusals.get(type));
  }

  private Compiled build(JavaType type) {
    StoredType model = TypeResolver.resolve(type, conversions);
    Map<StoredType, Coder> begun = new LinkedHashMap<>();
    Coder coder = coderOf(model, begun);
    for (StoredType each : List.copyOf(begun.keySet())) {
      if (each instanceof Struct struct) {
        struct.fields().forEach(field -> checkAdded(struct, field, begun));
      }
    }
    return new Compiled(model, coder);
  }

  /** As for its own class, but with its tag if it has a sealed interface. */
  Coder coderOfUndeclared(Class<?> type) {
    Coder known = undeclared.get(type);
    if (known == null) {
      known = compile(Names.JACKSON.constructType(type)).coder();
      if (known instanceof RecordCoder && Names.isMemberOfChoice(type)) {
        ChoiceCoder tagged = new ChoiceCoder();
        tagged.add(new Names(type).tag(), type, known);
        known = tagged;
      }
      undeclared.put(type, known);
    }
    return known;
  }

  private static Coder coderOf(StoredType type, Map<StoredType, Coder> begun) {
    Coder known = begun.get(type);
    if (known != null) {
      return known;
    }
    return switch (type) {
      case Scalar scalar ->
          scalar.kind() == Scalar.Kind.VOID ? new NoResult.VoidCoder() : LeafCoder.of(type.type());
      case Constants constants -> LeafCoder.of(constants);
      case Maybe maybe -> new OptionalCoder(type.type(), coderOf(maybe.content(), begun));
      case Sequence array when type.type().isArray() ->
          new ArrayCoder(type.type().componentType(), coderOf(array.item(), begun));
      case Sequence items ->
          new CollectionCoder(type.type(), items.item().type(), coderOf(items.item(), begun));
      case Mapping map ->
          new MapCoder(
              type.type(),
              map.key().type(),
              coderOf(map.key(), begun),
              coderOf(map.value(), begun));
      case Raw raw ->
          JsonNode.class.isAssignableFrom(raw.type())
              ? new TreeCoder(raw.type())
              : new RawCoder(raw.type());
      case Converted converted -> new ConvertedCoder(converted, coderOf(converted.stored(), begun));
      case Struct struct -> {
        RecordCoder coder = new RecordCoder(struct);
        begun.put(type, coder);
        coder.link(struct.fields().stream().map(field -> coderOf(field.type(), begun)).toList());
        yield coder;
      }
      case Choice choice -> {
        ChoiceCoder coder = new ChoiceCoder();
        begun.put(type, coder);
        choice
            .members()
            .forEach((tag, member) -> coder.add(tag, member.type(), coderOf(member, begun)));
        yield coder;
      }
    };
  }

  private static void checkAdded(Struct struct, Field field, Map<StoredType, Coder> built) {
    if (field.added() == null) {
      return;
    }
    String place = struct.type().getSimpleName() + "." + field.name();
    String rule = "the text in @Added must be the JSON of such a value, as it is stored";
    Object value;
    try {
      value = AbsentFields.added(field.added(), coderOf(field.type(), built));
    } catch (RuntimeException wrong) {
      throw TypeResolver.refusal(place, rule);
    }
    if (value == null && field.type().type().isPrimitive()) {
      throw TypeResolver.refusal(place, rule);
    }
  }
}
