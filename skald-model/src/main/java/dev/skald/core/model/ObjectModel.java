package dev.skald.core.model;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Message;
import dev.skald.api.ObjectType;
import dev.skald.core.deploy.Parts;
import dev.skald.core.deploy.Schema;
import dev.skald.core.json.BadJsonException;
import dev.skald.core.json.Codec;
import dev.skald.core.json.Json;
import dev.skald.core.json.Migrations;
import dev.skald.core.json.OmissibleFields;
import dev.skald.core.json.RecordField;
import dev.skald.core.json.Shape;
import dev.skald.core.json.UnknownFields;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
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
  private final String everyField;

  ObjectModel(ObjectType<?> type, RecordVersions versions) {
    this.type = type;
    if (!stateType().isRecord()) {
      throw new IllegalArgumentException("The state of " + type.name() + " must be a record");
    }
    if (versions.has(stateType())) {
      throw new IllegalArgumentException(
          "Migrate the state of " + type.name() + " with ObjectType.withMigration");
    }
    try {
      codec = versions.versioned(Codec.<Object>withDefaults(type.initial()));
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
    migrations =
        new Migrations(
            type.migrations().stream().<Migrations.Step<?>>map(ObjectModel::step).toList());
    everyField =
        Parts.everyField(type.name(), Shape.of(codec.type()), OmissibleFields.of(codec.type()));
  }

  private static <T extends Record> Migrations.Step<T> step(ObjectType.Migration<T> migration) {
    return new Migrations.Step<>(Codec.withDefaults(migration.initial()), migration.change());
  }

  public String name() {
    return type.name();
  }

  public Class<?> stateType() {
    return type.initial().getClass();
  }

  /** Its {@link Parts#everyField}. */
  public String everyField() {
    return everyField;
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
    return read(version, stored, null);
  }

  /**
   * As {@link #read(int, byte[])}, and leaves the fields that a newer build added at {@code place}.
   */
  public Object read(int version, byte[] stored, UnknownFields.@Nullable Place place) {
    if (stored.length == 0 && sharedInitial != null) {
      if (place != null) {
        place.readWhole(sharedInitial);
      }
      return sharedInitial;
    }
    return codec.fromStore(stored.length == 0 ? initial : migrations.apply(version, stored), place);
  }

  void describeIn(Schema schema) {
    SortedSet<String> fields = new TreeSet<>();
    RecordField.of(codec.type()).forEach(field -> fields.add(field.name()));
    List<SortedSet<String>> shapes = new ArrayList<>();
    for (ObjectType.Migration<?> migration : type.migrations()) {
      shapes.add(Shape.of(Json.mapper().constructType(migration.initial().getClass())));
    }
    shapes.add(Shape.of(codec.type()));
    schema.addState(name(), fields, shapes);
    schema.addOmissible(name(), migrations.count(), OmissibleFields.of(codec.type()));
  }

  /** Gives the bytes to store, with the fields that were left at {@code place}. */
  public byte[] write(Object state, UnknownFields.Place place) {
    return codec.toStore(requireNonNull(state, "the handler returned no state"), place);
  }

  /** The state as clients see it. */
  public byte[] show(Object state) {
    return codec.write(state);
  }
}
