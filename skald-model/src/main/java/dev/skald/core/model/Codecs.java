package dev.skald.core.model;

import dev.skald.api.App;
import dev.skald.api.ObjectType;
import dev.skald.api.RecordMigration;
import dev.skald.core.deploy.Schema;
import dev.skald.core.json.Codec;
import dev.skald.core.json.Json;
import dev.skald.core.value.StoredType;
import dev.skald.core.value.UnstorableException;
import dev.skald.core.value.ValueCodec;
import dev.skald.core.value.ValueCodec.Migration;
import dev.skald.core.value.ValueCodec.Role;
import dev.skald.core.value.ValueTypes;
import dev.skald.core.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tools.jackson.databind.JavaType;

/** Makes an application's codecs, with its conversions and its records' migrations. */
final class Codecs {
  private final ValueTypes types;
  private final Map<Class<?>, List<RecordMigration<?>>> declared = new HashMap<>();

  Codecs(App app) {
    types = ValueTypes.with(app.conversions());
    for (RecordMigration<?> migration : app.migrations()) {
      declared.computeIfAbsent(migration.type(), type -> new ArrayList<>()).add(migration);
    }
    declared.keySet().forEach(type -> codec(Json.type(type), Role.MESSAGE));
  }

  boolean has(Class<?> type) {
    return declared.containsKey(type);
  }

  /** The number of its migrations. */
  int versionOf(Class<?> type) {
    return declared.getOrDefault(type, List.of()).size();
  }

  /** For a message, an action, a signal or a saga's input. */
  Codec<Object> codec(Class<?> type) {
    return codec(Json.type(type), Role.MESSAGE);
  }

  Codec<Object> codec(JavaType type, Role role) {
    return Codec.of(stored(type, role));
  }

  /** Most commands only answer clients, so their results are refused only if a saga needs one. */
  Codec<Object> codecIfStorable(JavaType type, Role role) {
    return Codec.ifStorable(type, () -> stored(type, role));
  }

  private ValueCodec stored(JavaType type, Role role) {
    List<Migration> steps = new ArrayList<>();
    for (RecordMigration<?> step : declared.getOrDefault(type.getRawClass(), List.of())) {
      ValueCodec from = new ValueCodec(types, Json.type(step.from()), role, null, List.of());
      steps.add(migration(from, step.change()));
    }
    return whole(new ValueCodec(types, type, role, null, steps));
  }

  Codec<Object> state(ObjectType<?> type) {
    List<Migration> steps = new ArrayList<>();
    for (ObjectType.Migration<?> step : type.migrations()) {
      steps.add(migration(state(step.initial(), List.of()), step.change()));
    }
    return Codec.of(whole(state(type.initial(), steps)));
  }

  private ValueCodec state(Object initial, List<Migration> steps) {
    return new ValueCodec(types, Json.type(initial.getClass()), Role.STATE, initial, steps);
  }

  @SuppressWarnings("unchecked") // It is given only what its own old type has read.
  private static Migration migration(ValueCodec from, Function<?, ?> change) {
    return new Migration(from, (Function<Object, ?>) change);
  }

  /** Only a whole value has a header, so a migrated record inside another would be misread. */
  private ValueCodec whole(ValueCodec codec) {
    for (StoredType part : codec.model().descendants()) {
      if (has(part.type())) {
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
