package dev.skald.core.json;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;

/**
 * Reads and writes one type. Make it once and share it between threads. {@code Void} reads and
 * writes as null. Every failure is a {@link BadJsonException}.
 */
public final class Codec<T> {
  private final boolean isVoid;
  private final boolean plain;
  private final ObjectReader client;
  private final ObjectReader store;
  private final ObjectWriter writer;

  private Codec(JavaType type, @Nullable Object initial) {
    isVoid = type.hasRawClass(Void.class);
    plain = PlainTypes.isPlain(type);
    client = Mappers.CLIENT.readerFor(type);
    ObjectReader stored = Mappers.STORE.readerFor(type);
    store = initial == null ? stored : stored.withAttribute(RecordReader.INITIAL, initial);
    writer = Mappers.STORE.writerFor(type);
  }

  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(Mappers.STORE.constructType(type), null);
  }

  public static Codec<Object> of(JavaType type) {
    return new Codec<>(type, null);
  }

  /** For {@code initial}'s class. A field missing from stored JSON takes its value from there. */
  public static <T> Codec<T> withDefaults(T initial) {
    return new Codec<>(Mappers.STORE.constructType(initial.getClass()), initial);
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
   * Reads what this or an earlier build wrote. A missing field gets its default, or else zero, null
   * or an empty value. An unknown field fails, since the next write would drop it.
   */
  public T fromStore(byte[] json) {
    return Json.read(store, json);
  }

  /**
   * Writes a value that {@link #fromStore} will be asked for. One that it could not read, such as a
   * map with a huge key, fails now, while nothing depends on it.
   */
  public byte[] toStore(@Nullable T value) {
    byte[] json = write(value);
    if (!plain) {
      try {
        fromStore(json);
      } catch (BadJsonException unreadable) {
        throw new BadJsonException(
            "The value could not be read back once stored. " + unreadable.getMessage());
      }
    }
    return json;
  }

  public byte[] write(@Nullable T value) {
    return Json.write(writer, value);
  }
}
