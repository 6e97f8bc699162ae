package dev.skald.model.json;

import dev.skald.model.value.Immutability;
import dev.skald.model.value.StoredType;
import dev.skald.model.value.UnknownFields;
import dev.skald.model.value.UnreadableException;
import dev.skald.model.value.UnstorableException;
import dev.skald.model.value.ValueCodec;
import dev.skald.model.value.ValueTypes;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/**
 * Both forms of one type: the {@link ClientJson} that clients see, and what its {@link ValueCodec}
 * stores. Make it once and share it between threads. {@code Void} reads and writes as null.
 */
public final class Codec<T> {
  private static final ClassValue<Codec<Object>> OF_RECORDS =
      new ClassValue<>() {
        @Override
        @SuppressWarnings("unchecked") // It is given only records of that class.
        protected Codec<Object> computeValue(Class<?> record) {
          return of((Class<Object>) record);
        }
      };

  private final JavaType type;
  private final ClientJson<T> client;
  private final @Nullable ValueCodec stored;

  /** Why it has no stored form. */
  private final String refusal;

  /** Made when it is first needed, as only clients' requests are hashed. */
  private volatile @Nullable ValueHash hash;

  private volatile @Nullable List<ValueHash> sentHashes;

  private Codec(JavaType type, @Nullable ValueCodec stored, String refusal) {
    this.type = type;
    this.client = ClientJson.of(type);
    this.stored = stored;
    this.refusal = refusal;
  }

  public static <T> Codec<T> of(ValueCodec stored) {
    return new Codec<>(stored.type(), stored, "");
  }

  /** For a message that has neither migrations nor conversions. */
  public static <T> Codec<T> of(Class<T> type) {
    JavaType declared = Json.type(type);
    return ifStorable(
        declared,
        () -> new ValueCodec(ValueTypes.PLAIN, declared, ValueCodec.Role.MESSAGE, null, List.of()));
  }

  /** For a result that may only ever go to clients. Its type is refused if one is to be stored. */
  public static <T> Codec<T> ifStorable(JavaType type, Supplier<ValueCodec> stored) {
    try {
      return of(stored.get());
    } catch (IllegalArgumentException refused) {
      return new Codec<>(type, null, String.valueOf(refused.getMessage()));
    }
  }

  public JavaType type() {
    return type;
  }

  /** Null if it can't be stored. */
  public @Nullable StoredType model() {
    return stored == null ? null : stored.model();
  }

  /** The number of its migrations. */
  public int version() {
    return stored == null ? 0 : stored.migrations().size();
  }

  /** The codec of the type that it had after {@code version} migrations. */
  public Codec<?> earlier(int version) {
    return version == version() ? this : of(stored().migrations().get(version).from());
  }

  /**
   * Its stored form.
   *
   * @throws UnreadableException if it has none, so that the work waits for a build that has
   */
  public ValueCodec stored() {
    if (stored == null) {
      throw new UnreadableException(refusal);
    }
    return stored;
  }

  /** As {@link ClientJson#read}. */
  public T fromClient(byte[] json) {
    return client.read(json);
  }

  /**
   * Writes a client's request.
   *
   * @throws IllegalArgumentException if a node would take it for another value
   */
  public byte[] toNode(@Nullable T value) {
    byte[] json = Json.writeRequest(value);
    if (value != null && Json.plainType(value.getClass()) == null && readsAsAnother(json, value)) {
      throw new IllegalArgumentException(
          "The JSON of this "
              + value.getClass().getName()
              + " reads as another value. A serializer or an annotation masks, rounds or omits part of it");
    }
    return json;
  }

  private boolean readsAsAnother(byte[] json, T value) {
    T read;
    try {
      read = fromClient(json);
    } catch (BadJsonException refused) {
      return false; // The node will say why.
    }
    return stored != null
        && type.getRawClass().isInstance(value)
        && !value.equals(read)
        && sentHashes().stream().noneMatch(sent -> sent.of(value) == sent.of(read));
  }

  /** A value with no declared type is written without its tag inside a record, and else with it. */
  private List<ValueHash> sentHashes() {
    List<ValueHash> made = sentHashes;
    if (made == null) {
      made =
          List.of(
              new ValueHash(stored().model(), value -> asSent(value, true)),
              new ValueHash(stored().model(), value -> asSent(value, false)));
      sentHashes = made;
    }
    return made;
  }

  /** Such a value stands for its JSON, which must lose nothing of a record. */
  private static Object asSent(Object value, boolean inRecord) {
    record Holder(Object held) {}
    checkRecordsIn(value);
    return inRecord
        ? Json.tree(Json.writeRequest(new Holder(value))).path("held")
        : Json.tree(Json.writeRequest(value));
  }

  private static void checkRecordsIn(@Nullable Object value) {
    switch (value) {
      case Map<?, ?> map -> checkRecordsIn(map.values());
      case Collection<?> items -> items.forEach(Codec::checkRecordsIn);
      case Object[] items -> checkRecordsIn(Arrays.asList(items));
      case Record record -> OF_RECORDS.get(record.getClass()).toNode(record);
      case null, default -> {}
    }
  }

  /** Writes a value that only goes to a client. */
  public byte[] write(@Nullable T value) {
    return client.write(value);
  }

  /** As {@link ValueCodec#read}, for a value that will not be written back. */
  public T fromStore(byte[] bytes) {
    return fromStore(bytes, null);
  }

  /** Passes over the fields that this build lacks, for a value that is only shown or compared. */
  public T knownPartOf(byte[] bytes) {
    return fromStore(bytes, new UnknownFields());
  }

  /** Tells {@code read} of the fields that this build lacks. */
  @SuppressWarnings({"unchecked", "NullAway"}) // It is null only if null was stored.
  public T fromStore(byte[] bytes, @Nullable UnknownFields read) {
    return (T) stored().read(bytes, 0, bytes.length, read);
  }

  /** Throws a {@link BadJsonException} unless the value would come back as it is. */
  public byte[] toStore(@Nullable T value) {
    try {
      return stored().write(value);
    } catch (UnstorableException refused) {
      throw new BadJsonException(String.valueOf(refused.getMessage()));
    }
  }

  /** Its {@link ValueHash}, which is never 0. */
  public long hash(@Nullable T value) {
    return hash().of(value);
  }

  /** Equal for the types whose values' hashes can be compared. */
  public int hashShape() {
    return hash().shape();
  }

  private ValueHash hash() {
    ValueHash made = hash;
    if (made == null) {
      made = new ValueHash(stored().model());
      hash = made;
    }
    return made;
  }

  /** A value that the application may change without changing {@code value}. */
  public T copy(T value) {
    return Immutability.holds(value) ? value : fromStore(toStore(value));
  }
}
