package dev.skald.core.json;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;

/**
 * Reads and writes one type. Make it once and share it between threads. {@code Void} reads and
 * writes as null. Every failure to read or write is a {@link BadJsonException}.
 */
public final class Codec<T> {
  private static final int TRIALS = 100;
  private static final int ALWAYS = Integer.MAX_VALUE;

  /**
   * How many more writes to read back whatever the type. A plain record can still have a
   * constructor or an accessor that alters its value, which only trying it shows. Threads may race
   * on this count, since it need not be exact.
   */
  private int trialsLeft = TRIALS;

  private final JavaType type;
  private final boolean isVoid;
  private final PlainTypes.Check check;
  private final ObjectReader client;
  private final ObjectReader store;
  private final ObjectWriter writer;
  private final Migrations migrations;

  private Codec(Codec<T> base, Migrations migrations) {
    type = base.type;
    isVoid = base.isVoid;
    check = base.check;
    client = base.client;
    store = base.store;
    writer = base.writer;
    this.migrations = migrations;
  }

  private Codec(JavaType type, @Nullable Supplier<@Nullable Object> initial) {
    this.type = type;
    migrations = Migrations.NONE;
    isVoid = type.hasRawClass(Void.class);
    check = PlainTypes.checkFor(type);
    client = Mappers.CLIENT.readerFor(type);
    ObjectReader stored = ReusedParser.readerFor(type);
    store = initial == null ? stored : stored.withAttribute(MissingFields.INITIAL, initial);
    writer = Mappers.STORE.writerFor(type);
  }

  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(Mappers.STORE.constructType(type), null);
  }

  public static Codec<Object> of(JavaType type) {
    return new Codec<>(type, null);
  }

  /**
   * For an object's state, of {@code initial}'s class. A field missing from stored JSON takes a
   * copy of the value that {@code initial} has now.
   */
  public static <T> Codec<T> withDefaults(T initial) {
    JavaType type = Mappers.STORE.constructType(initial.getClass());
    Codec<Object> plain = of(type).storable();
    byte[] json = plain.toStore(initial);
    return new Codec<>(type, () -> plain.fromStore(json));
  }

  /** For state that has no initial value, such as a collection's entries. */
  public static <T> Codec<T> withoutDefaults(Class<T> type) {
    return new Codec<T>(Mappers.STORE.constructType(type), () -> null).storable();
  }

  /** The same codec for a record that has had these migrations. */
  public Codec<T> withMigrations(Migrations those) {
    return new Codec<>(this, those);
  }

  public JavaType type() {
    return type;
  }

  /**
   * Returns this codec, unless its type shows that values could be written but never read back.
   *
   * @throws IllegalArgumentException naming the field and the remedy
   */
  public Codec<T> storable() {
    StorableTypes.require(type);
    return this;
  }

  /**
   * Reads a client's JSON, which must match the type exactly. Only a field that is {@link Nullable}
   * or an {@code Optional} may be missing or null.
   */
  public T fromClient(byte[] json) {
    T value = Json.read(client, json);
    if (value == null && !isVoid) {
      throw new BadJsonException("The body must not be null");
    }
    return value;
  }

  /**
   * Reads what any build wrote, for a value that will not be written back. {@link MissingFields}
   * says what a missing field gets, and a field that a newer build added is passed over.
   *
   * @throws UnreadableException if this build can't read it
   */
  public T fromStore(byte[] stored) {
    return fromStore(stored, fields -> {});
  }

  /** As {@link #fromStore(byte[])}, and gives {@code listener} any fields that were passed over. */
  public T fromStore(byte[] stored, UnknownFields.Listener listener) {
    byte[] json = migrations.current(stored);
    try {
      return Json.readStored(store, json);
    } catch (BadJsonException perhapsUnknownFields) {
      UnknownFields unknown = new UnknownFields(json);
      try {
        T value = Json.readStored(store.withAttribute(UnknownFields.ATTRIBUTE, unknown), json);
        listener.keep(unknown);
        return value;
      } catch (BadJsonException bad) {
        throw new UnreadableException(String.valueOf(bad.getMessage()));
      }
    }
  }

  /** Reads JSON that has no version tag. An unknown field fails. */
  public T fromStoreExactly(byte[] json) {
    return Json.readStored(store, json);
  }

  /**
   * Writes a value that {@link #fromStore} will be asked for. One that would come back changed, or
   * not at all, fails now, while nothing depends on it.
   */
  public byte[] toStore(@Nullable T value) {
    byte[] json = Json.writeExactly(writer, value);
    if (trialsLeft > 0
        || check == PlainTypes.Check.READ_BACK
        || (check == PlainTypes.Check.INSPECT && !PlainTypes.passesInspection(value))) {
      verify(value, json);
    }
    return migrations.tagged(json);
  }

  private void verify(@Nullable T value, byte[] json) {
    try {
      RoundTrip.requireSame(value, readBack(json));
      trialsLeft = trialsLeft == ALWAYS ? ALWAYS : Math.max(0, trialsLeft - 1);
    } catch (BadJsonException changed) {
      trialsLeft = check == PlainTypes.Check.NONE ? ALWAYS : trialsLeft;
      throw changed;
    }
  }

  private T readBack(byte[] json) {
    try {
      return fromStoreExactly(json);
    } catch (BadJsonException unreadable) {
      throw new BadJsonException(
          "The value could not be read back once stored. " + unreadable.getMessage());
    }
  }

  /** Writes a value that only goes to a client. */
  public byte[] write(@Nullable T value) {
    return Json.validText(Json.writeExactly(writer, value));
  }

  /** Whether no part of a value can be changed, so that turns may share it. */
  public static boolean isImmutable(Object value) {
    return Immutability.holds(value);
  }

  /** A value that the application may change without changing {@code value}. */
  public T copy(T value) {
    return Immutability.holds(value) ? value : fromStoreExactly(Json.writeExactly(writer, value));
  }
}
