package dev.skald.model.value;

import static java.util.Objects.requireNonNull;

import dev.skald.model.legacyjson.OldHeader;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/**
 * Stores whole values of one type. Make it once and share it between threads. A write throws an
 * {@link UnstorableException} unless the value would come back as it is, and a read throws an
 * {@link UnreadableException} rather than guess.
 */
public final class ValueCodec {
  /** What a value is for. Earlier formats stored each of these in its own way. */
  public enum Role {
    STATE,
    /** A collection's value. */
    ENTRY,
    /** Also a saga's input, a signal, an action, and a result other than those below. */
    MESSAGE,
    STEP_RESULT,
    COMMAND_RESULT;

    boolean isRewritten() {
      return this == STATE || this == ENTRY;
    }
  }

  /**
   * Reads one version with {@code from}, and gives the next.
   *
   * @param borrowed it is a state's, and the value is of that class but stored elsewhere. Earlier
   *     formats stored no version with such a value.
   */
  public record Migration(ValueCodec from, Function<Object, ?> change, boolean borrowed) {}

  private static final int MAX_FIRST_CAPACITY = 384;

  private final ValueTypes types;
  private final JavaType type;
  private final StoredType model;
  private final Coder coder;
  private final Role role;
  private final List<Migration> migrations;

  /** A private copy of the initial state, or null. */
  private final @Nullable Object initial;

  private final OldValues old;

  /** What a write's buffer starts with. It grows to suit the type, and a race does no harm. */
  private int capacity = 48;

  /**
   * Checks the type, and an object's {@code initial} state.
   *
   * @throws IllegalArgumentException naming the field and the remedy, if the type can't be stored
   */
  public ValueCodec(
      ValueTypes types,
      JavaType type,
      Role role,
      @Nullable Object initial,
      List<Migration> migrations) {
    if (migrations.size() > Stored.MAX_VERSION) {
      throw TypeResolver.refusal(type.getRawClass().getSimpleName(), "it has too many migrations");
    }
    ValueTypes.Compiled compiled = types.compile(type);
    this.types = types;
    this.type = type;
    this.model = compiled.model();
    this.coder = compiled.coder();
    this.role = role;
    this.migrations = List.copyOf(migrations);
    if (role == Role.STATE && !(coder instanceof RecordCoder)) {
      throw TypeResolver.refusal(type.getRawClass().getSimpleName(), "a state can't have storeAs");
    }
    byte[] first = initial == null ? Bytes.EMPTY : write(initial);
    this.initial = initial == null ? null : decode(first, 0, first.length, null);
    old = new OldValues(types, type, role, () -> first.length == 0 ? null : read(first));
  }

  public JavaType type() {
    return type;
  }

  /** The initial state, which nobody may change, or null unless the value is a state. */
  public @Nullable Object initial() {
    return initial;
  }

  public StoredType model() {
    return model;
  }

  /** Oldest first. Their number is the version that this codec writes. */
  public List<Migration> migrations() {
    return migrations;
  }

  public byte[] write(@Nullable Object value) {
    Output out = new Output(capacity);
    write(value, out, null);
    if (out.array().length > capacity && capacity < MAX_FIRST_CAPACITY) {
      capacity = Math.min(out.array().length, MAX_FIRST_CAPACITY);
    }
    return out.finish();
  }

  /**
   * Appends the value, with its header, to {@code out}. If it throws, nothing was appended.
   *
   * @param read given with a turn's state, which is its last write
   * @throws UnreadableException if the turn has read something that it could erase
   */
  public void write(@Nullable Object value, Output out, @Nullable UnknownFields read) {
    if (read != null) {
      read.requireNoneLost();
    }
    int start = out.size();
    boolean written = false;
    try {
      ValueWriter writer = new ValueWriter(Stored.header(out, migrations.size()), null);
      if (read == null || read.kept.isEmpty()) {
        coder.write(writer, value);
      } else {
        ((RecordCoder) coder).write(writer, requireNonNull(value), read.kept);
      }
      writer.finish();
      if (writer.doubtful) {
        coder.requireSurvives(value, out, start + Stored.HEADER);
      }
      written = true;
    } catch (RuntimeException thrown) {
      throw new UnstorableException(Fault.of(thrown).sentence());
    } finally {
      if (!written) {
        out.resize(start);
      }
    }
  }

  /** Writes a value that has no declared type, as having had {@code version} migrations. */
  public static byte[] writeUndeclared(ValueTypes types, Object value, int version) {
    Output out = Stored.header(new Output(128), version);
    try {
      ValueWriter writer = new ValueWriter(out, types);
      RawCoder.ANY.write(writer, value);
      writer.finish();
      return out.finish();
    } catch (RuntimeException thrown) {
      throw new UnstorableException(Fault.of(thrown).sentence());
    }
  }

  /**
   * Reads what any build or release stored. Work is never done without a part of it, so a message,
   * an input or a result is unreadable if it has a value in a field that this build lacks.
   */
  public @Nullable Object read(byte[] stored) {
    return read(stored, 0, stored.length, null);
  }

  /** Reads a slice. Given {@code read}, it leaves the fields that this build lacks to that. */
  public @Nullable Object read(byte[] bytes, int from, int length, @Nullable UnknownFields read) {
    if (!Stored.hasHeader(bytes, from, length)) {
      byte[] stored = Arrays.copyOfRange(bytes, from, from + length);
      int version = migrations.stream().anyMatch(Migration::borrowed) ? -1 : old.versionOf(stored);
      return readOld(old.untagged(stored), version < 0 ? onlyVersionOf(stored) : version, read);
    }
    int version = Stored.version(bytes, from);
    return version == migrations.size()
        ? decode(bytes, from, length, read)
        : migrate(version, codec -> codec.decodeWhole(bytes, from, length));
  }

  /** Reads an object's state. Earlier formats kept its {@code version} only in its row. */
  public Object readState(byte[] stored, int version, @Nullable UnknownFields read) {
    Object state =
        Stored.hasHeader(stored, 0, stored.length)
            ? read(stored, 0, stored.length, read)
            : readOld(stored, version, read);
    return requireNonNull(state);
  }

  /** The same, where the fields that it lacks take their {@code first} values. */
  public Object readState(
      byte[] stored, int version, @Nullable UnknownFields read, FirstValues first) {
    if (!Stored.isVersioned(stored)) {
      return first.codecForOldStates().readState(stored, version, read);
    } else if (Stored.version(stored, 0) == migrations.size()) {
      try {
        return requireNonNull(parse(new ValueReader(stored, Stored.HEADER, stored.length, null)));
      } catch (RuntimeException anotherBuilds) {
        return readState(first.complete(stored), version, read);
      }
    }
    return readState(first.complete(stored), version, read);
  }

  /** This codec of a state, with those {@code first} values in each version's initial state. */
  ValueCodec beginningWith(FirstValues first) {
    List<Migration> earlier = new ArrayList<>();
    for (Migration each : migrations) {
      ValueCodec from = each.from.beginningWith(first, earlier.size(), List.of());
      earlier.add(new Migration(from, each.change, each.borrowed));
    }
    return beginningWith(first, migrations.size(), earlier);
  }

  private ValueCodec beginningWith(FirstValues first, int version, List<Migration> earlier) {
    byte[] whole = first.complete(Stored.header(new Output(4), version).u8('{').u8('}').toBytes());
    return new ValueCodec(types, type, role, decode(whole, 0, whole.length, null), earlier);
  }

  /** Takes a value of the type that it had at that version through the later migrations. */
  public @Nullable Object migrateFrom(int version, Object value) {
    return migrate(version, codec -> value);
  }

  private @Nullable Object decode(
      byte[] bytes, int from, int length, @Nullable UnknownFields read) {
    int start = from + Stored.HEADER;
    try {
      return parse(new ValueReader(bytes, start, from + length, null));
    } catch (RuntimeException anotherBuilds) {
      LenientRead lenient =
          new LenientRead(!role.isRewritten(), role == Role.STATE ? start : -1, initial);
      Object value;
      try {
        value = parse(new ValueReader(bytes, start, from + length, lenient));
      } catch (RuntimeException thrown) {
        throw new UnreadableException(Fault.of(thrown).sentence());
      }
      if (read != null) {
        read.kept = role == Role.STATE ? lenient.kept : read.kept;
        read.lose(lenient.lost);
      } else if (!role.isRewritten() && lenient.lostValue != null) {
        throw new UnreadableException(
            Excerpt.of(lenient.lostValue, UnknownFields.MAX_SHOWN)
                + ", which has a value. Deploy a build that has that field, or an Unknown to pass over it");
      }
      return value;
    }
  }

  private @Nullable Object parse(ValueReader in) {
    if (in.peek() == Marker.SHOWN) {
      throw new Fault("is of a class that can't be stored, so it was kept only for clients");
    }
    Object value = coder.read(in);
    in.expectEnd();
    return value;
  }

  /** A migration never drops a field unseen. */
  private @Nullable Object decodeWhole(byte[] bytes, int from, int length) {
    UnknownFields read = new UnknownFields();
    Object value = decode(bytes, from, length, read);
    read.requireNone();
    return value;
  }

  private @Nullable Object readOld(byte[] json, int version, @Nullable UnknownFields read) {
    return version == migrations.size()
        ? old.read(json, read)
        : migrate(version, codec -> codec.old.readWhole(json));
  }

  /** For an old value that was stored without its version. Only one version may fit it. */
  private int onlyVersionOf(byte[] json) {
    if (migrations.isEmpty() || OldHeader.isNull(json)) {
      return migrations.size();
    }
    int[] fitting =
        IntStream.rangeClosed(0, migrations.size())
            .filter(version -> codecOf(version).old.fits(json))
            .toArray();
    if (fitting.length != 1) {
      throw new UnreadableException(
          "an earlier release of Skald stored this %s without its version, and %d versions fit it"
              .formatted(model.type().getSimpleName(), fitting.length));
    }
    return fitting[0];
  }

  ValueCodec codecOf(int version) {
    return version < migrations.size() ? migrations.get(version).from() : this;
  }

  private @Nullable Object migrate(int version, Function<ValueCodec, @Nullable Object> first) {
    if (version > migrations.size()) {
      throw new UnreadableException(
          "it has had %d migrations, but this build knows of %d"
              .formatted(version, migrations.size()));
    }
    int step = version;
    try {
      Object value = first.apply(codecOf(version));
      // A result that is null has no form to migrate.
      for (; step < migrations.size() && value != null; step++) {
        Object made =
            requireNonNull(migrations.get(step).change().apply(value), "it returned null");
        ValueCodec next = codecOf(step + 1);
        byte[] stored =
            next.model.type().isInstance(made) ? next.write(made) : writeUndeclared(types, made, 0);
        value = next.decodeWhole(stored, 0, stored.length);
      }
      return value;
    } catch (RuntimeException thrown) {
      throw new UnreadableException("its migration " + (step + 1) + " failed: " + thrown);
    }
  }
}
