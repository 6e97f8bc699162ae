package dev.skald.model.catalog;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Keyed;
import dev.skald.api.Message;
import dev.skald.api.ObjectType;
import dev.skald.model.json.Codec;
import dev.skald.model.json.ShownFields;
import dev.skald.model.value.Immutability;
import dev.skald.model.value.Stored;
import dev.skald.model.value.UnknownFields;
import dev.skald.model.value.UnstorableException;
import dev.skald.model.wire.Output;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One object type: its handlers, and how its state is stored. */
public final class ObjectModel {
  private final ObjectType<?> type;
  private final Codec<Object> codec;
  private final byte[] initial;
  private final Map<String, Boolean> shownFields;

  /** The initial state as it reads back, if turns can share that. */
  private final @Nullable Object sharedInitial;

  private final Map<String, Handler> handlers = new LinkedHashMap<>();
  private List<IndexModel> indexes = List.of();
  private @Nullable StoredFields indexed;

  private final Map<String, Keyed<?>> collections = new TreeMap<>();

  ObjectModel(ObjectType<?> type, Codecs codecs) {
    this.type = type;
    if (!stateType().isRecord()) {
      throw new IllegalArgumentException("The state of " + type.name() + " must be a record");
    }
    if (codecs.has(stateType())) {
      throw new IllegalArgumentException(
          "Migrate the state of " + type.name() + " with ObjectType.withMigration");
    }
    try {
      codec = codecs.state(type);
      initial = codec.toStore(type.initial());
      Object copy = codec.fromStore(initial);
      sharedInitial = Immutability.holds(copy) ? copy : null;
    } catch (UnstorableException bad) {
      throw new IllegalArgumentException(
          "The initial state of " + type.name() + ": " + bad.getMessage(), bad);
    }
    shownFields = ShownFields.of(codec.stored().model(), String.valueOf(codec.version()));
    for (Class<?> message : Declarations.nested(stateType(), Message.class)) {
      Handler handler = Handler.of(type.name(), stateType(), message, codecs);
      Declarations.putOnce(handlers, handler.name(), handler, type.name() + " handler");
    }
    Declarations.collections(stateType())
        .forEach(
            (name, valueTypes) -> {
              // A class around several states may have another's collection of that name.
              if (valueTypes.size() == 1) {
                collections.put(name, new Keyed<>(name, valueTypes.iterator().next()));
              }
            });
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

  /** By name, those whose constants tell their values' type. */
  public Map<String, Keyed<?>> collections() {
    return collections;
  }

  public Duration journalRetention(Duration otherwise) {
    return type.journalRetention().orElse(otherwise);
  }

  /** The version that {@link #write} writes. */
  public int version() {
    return codec.version();
  }

  /** A fresh copy of stored state, migrated if need be. No bytes stand for the initial state. */
  public Object read(int version, byte[] stored) {
    return read(version, stored, null);
  }

  /** As {@link #read(int, byte[])}, and tells {@code read} of the fields that this build lacks. */
  public Object read(int version, byte[] stored, @Nullable UnknownFields read) {
    if (stored.length == 0) {
      return sharedInitial != null ? sharedInitial : codec.fromStore(initial);
    }
    return codec.stored().readState(stored, version, read);
  }

  /** The version of what {@link #write} gave, in any build. */
  public static int versionOf(byte[] written) {
    return Stored.version(written, 0);
  }

  Codec<Object> codec() {
    return codec;
  }

  /** Gives the bytes to store, unless the turn has {@code read} something that it would erase. */
  public byte[] write(Object state, UnknownFields read, int sizeBefore) {
    Output out = new Output(sizeBefore == 0 ? 256 : sizeBefore + 32 + sizeBefore / 8);
    codec.stored().write(requireNonNull(state, "the handler returned no state"), out, read);
    return out.finish();
  }

  /** The state as clients see it. */
  public byte[] show(Object state) {
    return codec.write(state);
  }

  /** As {@link ShownFields#of}. Each path begins with its version. */
  Map<String, Boolean> shownFields() {
    return shownFields;
  }

  void indexBy(List<IndexModel> declared) {
    if (!declared.isEmpty()) {
      List<FieldPath> paths = declared.stream().flatMap(IndexModel::storedPaths).toList();
      StoredFields fields = new StoredFields(codec.stored(), initial, paths, 0);
      declared.forEach(index -> index.sealWith(List.of(fields)));
      indexes = declared;
      indexed = fields;
    }
  }

  public boolean isIndexed() {
    return indexed != null;
  }

  /** What its indexes file a stored state under. */
  public Filing file(int version, byte[] stored) {
    return file(stored, () -> read(version, stored));
  }

  /** {@code decode} is called only if the bytes can't tell. */
  Filing file(byte[] stored, Supplier<@Nullable Object> decode) {
    return indexed == null
        ? Filing.NONE
        : IndexModel.file(indexes, indexed.read(stored, decode), List.of(""));
  }
}
