package dev.skald.core.model;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Message;
import dev.skald.api.ObjectType;
import dev.skald.core.json.BadJsonException;
import dev.skald.core.json.Codec;
import dev.skald.core.json.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One object type: its handlers, and how its state is stored. */
public final class ObjectModel {
  private final ObjectType<?> type;
  private final Codec<Object> codec;
  private final byte[] initial;
  private final Map<String, Handler> handlers = new LinkedHashMap<>();
  private final List<UnaryOperator<byte[]>> migrations = new ArrayList<>();

  ObjectModel(ObjectType<?> type) {
    this.type = type;
    if (!stateType().isRecord()) {
      throw new IllegalArgumentException("The state of " + type.name() + " must be a record");
    }
    try {
      codec = Codec.<Object>withDefaults(type.initial());
      initial = codec.toStore(type.initial());
    } catch (BadJsonException bad) {
      throw new IllegalArgumentException(
          "The initial state of " + type.name() + ": " + bad.getMessage(), bad);
    }
    for (Class<?> message : Declarations.nested(stateType(), Message.class)) {
      Handler handler = Handler.of(type.name(), stateType(), message);
      Declarations.putOnce(handlers, handler.name(), handler, type.name() + " handler");
    }
    type.migrations().forEach(migration -> migrations.add(onJson(migration)));
  }

  private static <T extends Record> UnaryOperator<byte[]> onJson(
      ObjectType.Migration<T> migration) {
    Codec<T> from = Codec.withDefaults(migration.initial());
    return json -> Json.write(migration.change().apply(from.fromStore(json)));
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
    return migrations.size();
  }

  /** A fresh copy of stored state, migrated if need be. No bytes stand for the initial state. */
  public Object read(int version, byte[] stored) {
    if (stored.length == 0) {
      return codec.fromStore(initial);
    }
    if (version > version()) {
      throw new IllegalStateException(
          "its state has had %d migrations, but this build knows of %d"
              .formatted(version, version()));
    }
    byte[] json = stored;
    for (int next = version; next < version(); next++) {
      json = migrations.get(next).apply(json);
    }
    return codec.fromStore(json);
  }

  public byte[] write(Object state) {
    return codec.toStore(requireNonNull(state, "the handler returned no state"));
  }
}
