package dev.skald.core.model;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Message;
import dev.skald.api.ObjectType;
import dev.skald.core.deploy.Schema;
import dev.skald.core.json.BadJsonException;
import dev.skald.core.json.Codec;
import dev.skald.core.json.Json;
import dev.skald.core.json.Migrations;
import dev.skald.core.json.RecordField;
import dev.skald.core.json.UnknownFields;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One object type: its handlers, and how its state is stored. */
public final class ObjectModel {
  private final ObjectType<?> type;
  private final Codec<Object> codec;
  private final byte[] initial;

  /** The initial state as it reads back, if turns can share that. */
  private final @Nullable Object sharedInitial;

  private final Map<String, Handler> handlers = new LinkedHashMap<>();
  private final Migrations migrations;

  ObjectModel(ObjectType<?> type, RecordVersions versions) {
    this.type = type;
    if (!stateType().isRecord()) {
      throw new IllegalArgumentException("The state of " + type.name() + " must be a record");
    }
    try {
      codec = Codec.<Object>withDefaults(type.initial());
      initial = codec.toStore(type.initial());
      Object copy = codec.fromStore(initial);
      sharedInitial = Codec.isImmutable(copy) ? copy : null;
    } catch (BadJsonException bad) {
      throw new IllegalArgumentException(
          "The initial state of " + type.name() + ": " + bad.getMessage(), bad);
    }
    for (Class<?> message : Declarations.nested(stateType(), Message.class)) {
      Handler handler = Handler.of(type.name(), stateType(), message, versions);
      Declarations.putOnce(handlers, handler.name(), handler, type.name() + " handler");
    }
    migrations = new Migrations(type.migrations().stream().map(ObjectModel::onJson).toList());
    versions.requireNoneInside(codec.type());
    if (versions.of(stateType()).count() > 0) {
      throw new IllegalArgumentException(
          "Migrate the state of " + type.name() + " with ObjectType.withMigration");
    }
  }

  private static <T extends Record> UnaryOperator<byte[]> onJson(
      ObjectType.Migration<T> migration) {
    Codec<T> from = Codec.withDefaults(migration.initial());
    return json -> Json.write(migration.change().apply(from.fromStoreExactly(json)));
  }

  public String name() {
    return type.name();
  }

  public Class<?> stateType() {
    return type.initial().getClass();
  }

  public Collection<Handler> handlers() {
    return handlers.values();
  }

  public @Nullable Handler handler(String name) {
    return handlers.get(name);
  }

  public Duration journalRetention(Duration otherwise) {
    return type.journalRetention().orElse(otherwise);
  }

  /** The version that {@link #write} writes. */
  public int version() {
    return migrations.count();
  }

  /** A fresh copy of stored state, migrated if need be. No bytes stand for the initial state. */
  public Object read(int version, byte[] stored) {
    return read(version, stored, fields -> {});
  }

  /**
   * As {@link #read(int, byte[])}, and gives {@code listener} the fields that a newer build added.
   */
  public Object read(int version, byte[] stored, UnknownFields.Listener listener) {
    if (stored.length == 0 && sharedInitial != null) {
      return sharedInitial;
    }
    return codec.fromStore(
        stored.length == 0 ? initial : migrations.apply(version, stored), listener);
  }

  Schema.State schema() {
    SortedSet<String> fields = new TreeSet<>();
    RecordField.of(codec.type()).forEach(field -> fields.add(field.name()));
    return new Schema.State(version(), fields);
  }

  public byte[] write(Object state) {
    return codec.toStore(requireNonNull(state, "the handler returned no state"));
  }
}
