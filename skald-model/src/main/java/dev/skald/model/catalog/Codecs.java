package dev.skald.model.catalog;

import dev.skald.api.App;
import dev.skald.api.ObjectType;
import dev.skald.api.RecordMigration;
import dev.skald.model.deploy.Schema;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.value.IgnoredComponentException;
import dev.skald.model.value.StoredType;
import dev.skald.model.value.UnstorableException;
import dev.skald.model.value.ValueClassException;
import dev.skald.model.value.ValueCodec;
import dev.skald.model.value.ValueCodec.Migration;
import dev.skald.model.value.ValueCodec.Role;
import dev.skald.model.value.ValueTypes;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JavaType;

/** Makes an application's codecs, with its conversions and its records' migrations. */
final class Codecs {
  private final ValueTypes types;
  private final Map<Class<?>, List<RecordMigration<?>>> declared = new HashMap<>();

  /** The object types that have migrations, by their state's class. */
  private final Map<Class<?>, List<ObjectType<?>>> states;

  Codecs(App app) {
    states =
        app.objects().stream()
            .filter(type -> !type.migrations().isEmpty())
            .collect(Collectors.groupingBy(type -> type.initial().getClass()));
    types = ValueTypes.with(app.conversions());
    for (RecordMigration<?> migration : app.migrations()) {
      declared.computeIfAbsent(migration.type(), type -> new ArrayList<>()).add(migration);
    }
    declared.keySet().forEach(type -> codec(Json.type(type), Role.MESSAGE));
  }

  boolean has(Class<?> type) {
    return declared.containsKey(type);
  }

  /** The records that have migrations, states included. */
  List<Class<?>> migrated() {
    return Stream.concat(declared.keySet().stream(), states.keySet().stream()).toList();
  }

  /** The number of its migrations. */
  int versionOf(Class<?> type) {
    List<ObjectType<?>> owners = states.get(type);
    return owners != null
        ? owners.stream().mapToInt(owner -> owner.migrations().size()).max().orElseThrow()
        : declared.getOrDefault(type, List.of()).size();
  }

  /** For a message, an action, a signal or a saga's input. */
  Codec<Object> codec(Class<?> type) {
    return codec(Json.type(type), Role.MESSAGE);
  }

  Codec<Object> codec(JavaType type, Role role) {
    return Codec.of(stored(type, role));
  }

  /** For a result that may only ever go to clients. It is refused only if a saga needs it. */
  Codec<Object> codecIfStorable(JavaType type, Role role) {
    return Codec.ifStorable(type, () -> stored(type, role));
  }

  /**
   * The same for a command that is open to clients. An ignored component is refused at once, since
   * a running saga may hold such a result from an earlier release.
   */
  Codec<Object> ofExposedResult(JavaType type) {
    try {
      return codec(type, Role.COMMAND_RESULT);
    } catch (IgnoredComponentException | ValueClassException refused) {
      throw refused;
    } catch (IllegalArgumentException onlyForClients) {
      return codecIfStorable(type, Role.COMMAND_RESULT);
    }
  }

  /** The same for a query, whose result is never stored. */
  Codec<Object> ofQueryResult(JavaType type) {
    try {
      return codec(type, Role.COMMAND_RESULT);
    } catch (ValueClassException refused) {
      throw refused;
    } catch (IllegalArgumentException onlyForClients) {
      return codecIfStorable(type, Role.COMMAND_RESULT);
    }
  }

  private ValueCodec stored(JavaType type, Role role) {
    List<Migration> steps = new ArrayList<>();
    for (RecordMigration<?> step : declared.getOrDefault(type.getRawClass(), List.of())) {
      ValueCodec from = new ValueCodec(types, Json.type(step.from()), role, null, List.of());
      steps.add(migration(from, step.change(), false));
    }
    List<ObjectType<?>> owners = states.getOrDefault(type.getRawClass(), List.of());
    if (owners.size() > 1) {
      throw new IllegalArgumentException(
          type.getRawClass().getName()
              + " has migrations as the state of several object types, so it can't be stored elsewhere");
    }
    for (ObjectType<?> owner : owners) {
      for (ObjectType.Migration<?> step : owner.migrations()) {
        JavaType old = Json.type(step.initial().getClass());
        steps.add(
            migration(new ValueCodec(types, old, role, null, List.of()), step.change(), true));
      }
    }
    return whole(new ValueCodec(types, type, role, null, steps));
  }

  Codec<Object> state(ObjectType<?> type) {
    List<Migration> steps = new ArrayList<>();
    for (ObjectType.Migration<?> step : type.migrations()) {
      steps.add(migration(state(step.initial(), List.of()), step.change(), false));
    }
    return Codec.of(whole(state(type.initial(), steps)));
  }

  private ValueCodec state(Object initial, List<Migration> steps) {
    return new ValueCodec(types, Json.type(initial.getClass()), Role.STATE, initial, steps);
  }

  @SuppressWarnings("unchecked") // It is given only what its own old type has read.
  private static Migration migration(ValueCodec from, Function<?, ?> change, boolean borrowed) {
    return new Migration(from, (Function<Object, ?>) change, borrowed);
  }

  /** Only a whole value has a header, so a migrated record inside another would be misread. */
  private ValueCodec whole(ValueCodec codec) {
    for (StoredType part : codec.model().descendants()) {
      // A migration converts the whole value, and so any of its own kind that it holds.
      if ((has(part.type()) || states.containsKey(part.type()))
          && part.type() != codec.model().type()) {
        throw new IllegalArgumentException(
            "%s has a migration, but is also stored inside %s, where it would not be applied. Migrate the whole value instead."
                .formatted(part.type().getName(), codec.model().type().getName()));
      }
    }
    return codec;
  }

  /** Stores a value by the classes that it has. Gives no bytes if those can't be stored. */
  byte[] storeUndeclared(Object value) {
    try {
      return ValueCodec.writeUndeclared(types, value, versionOf(value.getClass()));
    } catch (UnstorableException onlyForClients) {
      return Bytes.EMPTY;
    }
  }

  void describeIn(Schema schema, Function<Class<?>, String> storedName) {
    declared.forEach(
        (type, its) -> schema.addRecord(nameOf(type), storedName.apply(type), its.size()));
  }

  /** Its name in Java, without the package. */
  private static String nameOf(Class<?> type) {
    return type.getName().substring(type.getName().lastIndexOf('.') + 1).replace('$', '.');
  }
}
