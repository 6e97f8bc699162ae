package dev.skald.model.json;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;

/**
 * One type as clients send and see it, which is where Jackson's annotations apply. Make it once and
 * share it between threads. Every failure is a {@link BadJsonException}.
 */
public final class ClientJson<T> {
  private record Holder<V>(@Nullable V value) {}

  private static final int BEFORE_VALUE = "{\"value\":".length();

  /** Writes values of the type. */
  private interface Writer {
    byte[] write(@Nullable Object value);
  }

  private record Reader(@Nullable PlainType plain, ObjectReader general) {}

  private final JavaType type;

  // Each is made when it is first needed, as most types are only stored.
  private volatile @Nullable Reader reader;
  private volatile @Nullable Writer writer;

  private ClientJson(JavaType type) {
    this.type = type;
  }

  public static <T> ClientJson<T> of(Class<T> type) {
    return of(Json.type(type));
  }

  public static <T> ClientJson<T> of(JavaType type) {
    return new ClientJson<>(type);
  }

  /**
   * Reads a client's JSON, which must match the type exactly. Only a field that is {@link Nullable}
   * or an {@code Optional} may be missing or null. {@code Void} reads as null.
   */
  @SuppressWarnings("unchecked") // Both readers were made for T.
  public T read(byte[] json) {
    Reader made = reader;
    if (made == null) {
      made = new Reader(PlainType.of(type), JsonMappers.FROM_CLIENTS.readerFor(type));
      reader = made;
    }
    Object plain = PlainReader.FROM_CLIENTS.read(made.plain, json);
    if (plain != null) {
      return (T) plain;
    }
    T value = Json.read(made.general, json);
    if (value == null && !type.hasRawClass(Void.class)) {
      throw new BadJsonException("The body must not be null");
    }
    return value;
  }

  /** Writes an answer, by the declared type. */
  public byte[] write(@Nullable T value) {
    Writer made = writer;
    if (made == null) {
      made = writerFor(type);
      writer = made;
    }
    return Json.validText(made.write(value));
  }

  /**
   * Jackson writes a field by the class that it has, but a root and its items by their declared
   * class, which for most interfaces is {@code {}}. It then keeps that choice in its mapper's
   * cache.
   */
  private static Writer writerFor(JavaType type) {
    if (isUntyped(type)) {
      return Json::writeAnswer;
    } else if (Views.isOrHolds(type) || Views.isLazy(type)) {
      ObjectWriter asDeclared = JsonMappers.TO_CLIENTS.rebuild().build().writerFor(type);
      return value -> Json.writeWith(asDeclared, value);
    } else if (type.isFinal() && type.getContentType() == null) {
      ObjectWriter plain = JsonMappers.TO_CLIENTS.writerFor(type);
      return value -> Json.writeWith(plain, value);
    }
    ObjectWriter asField =
        JsonMappers.TO_CLIENTS.writerFor(
            JsonMappers.TO_CLIENTS.getTypeFactory().constructParametricType(Holder.class, type));
    return value -> {
      byte[] json = Json.writeWith(asField, new Holder<>(value));
      return Arrays.copyOfRange(json, BEFORE_VALUE, json.length - 1);
    };
  }

  static boolean isUntyped(JavaType type) {
    return type.isJavaLangObject()
        || (Annotations.isJdk(type.getRawClass())
            && !Views.isLazy(type)
            && type.getContentType() != null
            && isUntyped(type.getContentType()));
  }
}
