package dev.skald.core.json;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Reads and writes one type. Make it once and share it between threads. {@code Void} reads and
 * writes as null. Every failure to read or write is a {@link BadJsonException}.
 */
public final class Codec<T> {
  /** How values are stored. All but the first two have a {@link Seal}, unless they predate it. */
  private enum Form {
    /** As clients see it, since journals show these bytes and fingerprints are taken of them. */
    MESSAGE,
    /** As a message. One with a seal was returned while its handler was still a command. */
    STEP_RESULT,
    /** With no seal, it is tagged if it has had migrations. */
    RECORD,
    /** With no seal, it was never tagged, so what looks like a tag is the application's own. */
    DOCUMENT,
    /**
     * Its seal gives its version, since format 2 can't read it with a tag. With no seal, it may be
     * in any version.
     */
    COMMAND_RESULT;

    boolean seals() {
      return this != MESSAGE && this != STEP_RESULT;
    }
  }

  private static final ClassValue<Codec<Object>> MIGRATED =
      new ClassValue<>() {
        @Override
        protected Codec<Object> computeValue(Class<?> type) {
          return new Codec<>(Mappers.STORE.constructType(type), null, Form.DOCUMENT);
        }
      };

  private final JavaType type;
  private final @Nullable Supplier<@Nullable Object> initial;
  private final Form form;
  private final Migrations migrations;

  /** The application's records that have migrations. Only a whole value may be one of them. */
  private final Set<Class<?>> migrated;

  private final ClientJson<T> client;
  private final ObjectReader store;
  private final ObjectReader sealed;

  /** Keeps the application's fallbacks: what an earlier format stored may rely on them. */
  private final ObjectReader earlier;

  private final RootWriter writer;

  /** Made when it is first needed, as for most types it never is. */
  private volatile @Nullable ObjectReader marked;

  private volatile @Nullable Boolean maySwallow;

  /** Leaves out all that {@code @JsonInclude} asks. */
  private final RootWriter shown;

  private Codec(JavaType type, @Nullable Supplier<@Nullable Object> initial, Form form) {
    this(type, initial, form, Migrations.NONE, Set.of());
  }

  private Codec(
      JavaType type,
      @Nullable Supplier<@Nullable Object> initial,
      Form form,
      Migrations migrations,
      Set<Class<?>> migrated) {
    this.type = type;
    this.initial = initial;
    this.form = form;
    this.migrations = migrations;
    this.migrated = migrated;
    client = ClientJson.of(type);
    JsonMapper mapper = form.seals() ? Mappers.STATE : Mappers.STORE;
    store = withInitial(ReusedParser.readerFor(mapper, type));
    sealed = store.withAttribute(Seal.ATTRIBUTE, true);
    earlier = form.seals() ? withInitial(ReusedParser.readerFor(Mappers.STORE, type)) : store;
    RootWriter plain = new RootWriter(mapper, type);
    writer =
        form.seals() && form != Form.DOCUMENT ? plain.withAttribute(OmittedNulls.NO_STATE) : plain;
    shown = form.seals() ? new RootWriter(Mappers.STORE, type) : writer;
  }

  private ObjectReader withInitial(ObjectReader plain) {
    ObjectReader reader =
        form != Form.DOCUMENT ? plain.withAttribute(OmittedNulls.NO_STATE, true) : plain;
    return initial == null ? reader : reader.withAttribute(MissingFields.INITIAL, initial);
  }

  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(Mappers.STORE.constructType(type), null, Form.MESSAGE);
  }

  public static Codec<Object> of(JavaType type) {
    return new Codec<>(type, null, Form.MESSAGE);
  }

  public static Codec<Object> ofStepResult(JavaType type) {
    return new Codec<>(type, null, Form.STEP_RESULT);
  }

  /** For a command's result, which is stored if the command is a saga's step. */
  public static Codec<Object> ofCommandResult(JavaType type) {
    return new Codec<>(type, null, type.isRecordType() ? Form.COMMAND_RESULT : Form.MESSAGE);
  }

  /**
   * For an object's state, of {@code initial}'s class. A field missing from stored JSON takes a
   * copy of the value that {@code initial} has now.
   */
  public static <T> Codec<T> withDefaults(T initial) {
    JavaType type = Mappers.STORE.constructType(initial.getClass());
    Codec<Object> plain = new Codec<>(type, null, Form.DOCUMENT).storable();
    byte[] json = plain.toStore(initial);
    return new Codec<>(type, () -> plain.fromStore(json), Form.DOCUMENT);
  }

  /** For state that has no initial value, such as a collection's entries. */
  public static <T> Codec<T> withoutDefaults(Class<T> type) {
    boolean document = Annotations.isJdk(type) || JsonNode.class.isAssignableFrom(type);
    return new Codec<T>(
            Mappers.STORE.constructType(type), () -> null, document ? Form.DOCUMENT : Form.RECORD)
        .storable();
  }

  /**
   * The same codec for a type that has had {@code own} migrations. {@code all} are the records that
   * have any, and a value with one of them inside it is neither read nor written.
   */
  public Codec<T> withMigrations(Migrations own, Set<Class<?>> all) {
    return new Codec<>(type, initial, form, own, all);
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
    return client.read(json);
  }

  /**
   * Reads what any build wrote, for a value that will not be written back. {@link MissingFields}
   * says what a missing field gets, and a field that a newer build added is passed over.
   *
   * @throws UnreadableException if this build can't read it
   */
  public T fromStore(byte[] stored) {
    return fromStore(stored, null);
  }

  /**
   * As {@link #fromStore(byte[])}, and leaves any fields that were passed over at {@code place}.
   */
  public T fromStore(byte[] stored, UnknownFields.@Nullable Place place) {
    byte[] json = current(stored);
    if (place != null && form == Form.DOCUMENT && (!Seal.isOn(stored) || Seal.isSparse(stored))) {
      place.readUnsealed();
    }
    T value;
    try {
      value = parse(json, null);
      if (place != null) {
        SkippedFields swallowed = new SkippedFields();
        findSwallowed(json, value, swallowed, false);
        place.readSwallowing(value, swallowed);
      }
    } catch (BadJsonException perhapsUnknownFields) {
      value = withUnknownFields(json, place);
    }
    requireNoMigratedPart(value);
    return value;
  }

  /** A field that can't be kept is dropped only where an earlier format would have dropped it. */
  private T withUnknownFields(byte[] json, UnknownFields.@Nullable Place place) {
    boolean mayDrop = !Seal.isOn(json) && !Seal.isWithheld(json) && !ClassMarks.anyIn(json);
    SkippedFields skipped = new SkippedFields();
    T value;
    try {
      value = parse(json, skipped);
    } catch (BadJsonException bad) {
      UnreadableException unreadable = new UnreadableException(String.valueOf(bad.getMessage()));
      if (!mayDrop || skipped.sawRename()) {
        throw unreadable;
      }
      skipped = new SkippedFields();
      try {
        value = Json.read(skipping(withInitial(Mappers.IGNORING.readerFor(type)), skipped), json);
      } catch (BadJsonException notIgnored) {
        throw unreadable;
      }
    }
    forgetOwn(value, skipped);
    if (place != null) {
      if (mayDrop) {
        skipped.forgetOutside(value);
      }
      findSwallowed(json, value, skipped, false);
      place.read(value, skipped);
    }
    return value;
  }

  /** Only what this release wrote in full shows which of its fields were derived. */
  private void findSwallowed(byte[] json, T value, SkippedFields skipped, boolean evenIfEqual) {
    if (form.seals()
        && (Seal.isOn(json) || Seal.isWithheld(json))
        && !Seal.isSparse(json)
        && (maySwallow() || !skipped.byRecord().isEmpty())) {
      try {
        SwallowedFields.find(json, value, writer, skipped, evenIfEqual);
      } catch (BadJsonException unwritable) {
        // A turn can't store it again either, but may still read or replace it.
      }
    }
  }

  private boolean maySwallow() {
    Boolean may = maySwallow;
    if (may == null) {
      may = OmissibleFields.anyClassIn(type, SwallowedFields::mayBeIn);
      maySwallow = may;
    }
    return may;
  }

  /** A type may write what it does not read, and that is no other build's. */
  private void forgetOwn(T value, SkippedFields skipped) {
    if (skipped.mayBeOwn()) {
      SkippedFields own = new SkippedFields();
      try {
        parse(store, writer.write(value), own);
      } catch (BadJsonException unreadable) {
        own = new SkippedFields();
      }
      skipped.forgetOwn(own);
    }
  }

  private byte[] current(byte[] stored) {
    if (form == Form.DOCUMENT && !Seal.isOn(stored)) {
      return stored;
    }
    if ((form == Form.COMMAND_RESULT || form == Form.STEP_RESULT) && Seal.isOn(stored)) {
      return migrations.apply(Seal.versionOf(stored), stored);
    }
    return form == Form.COMMAND_RESULT && !Migrations.isTagged(stored)
        ? migrations.currentByShape(stored, this)
        : migrations.current(stored);
  }

  private T read(byte[] json, SkippedFields skipped) {
    try {
      T value = parse(json, skipped);
      forgetOwn(value, skipped);
      return value;
    } catch (BadJsonException bad) {
      throw new UnreadableException(String.valueOf(bad.getMessage()));
    }
  }

  /** Reads JSON that has no version tag. A field that this build would not write fails. */
  public T fromStoreExactly(byte[] json) {
    try {
      return parse(json, null);
    } catch (BadJsonException bad) {
      SkippedFields skipped = new SkippedFields();
      T value;
      try {
        value = read(json, skipped);
      } catch (UnreadableException still) {
        throw bad;
      }
      if (!skipped.byRecord().isEmpty()) {
        throw bad;
      }
      return value;
    }
  }

  private T parse(byte[] json, @Nullable SkippedFields skipped) {
    boolean isSealed = form != Form.MESSAGE && Seal.isOn(json) && !Seal.isSparse(json);
    if (ClassMarks.anyIn(json)) {
      ClassMarks marks = new ClassMarks(json);
      ObjectReader reader = markedReader(marks);
      T value =
          Json.read(
              skipping(isSealed ? reader.withAttribute(Seal.ATTRIBUTE, true) : reader, skipped),
              json);
      if (skipped != null && marks.mayBeLost()) {
        skipped.lostMarks();
      }
      return value;
    }
    ObjectReader reader =
        isSealed ? sealed : Seal.isWithheld(json) || Seal.isSparse(json) ? store : earlier;
    return parse(reader, json, skipped);
  }

  /** A reused parser would not pass {@code skipped} on to its own {@code readValueAs}. */
  private T parse(ObjectReader reader, byte[] json, @Nullable SkippedFields skipped) {
    return skipped == null
        ? Json.reading(() -> ReusedParser.read(reader, Json.orEmptyObject(json)))
        : Json.read(
            skipping(reader, skipped).with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS), json);
  }

  private static ObjectReader skipping(ObjectReader reader, @Nullable SkippedFields skipped) {
    return skipped == null ? reader : reader.withAttribute(SkippedFields.class, skipped);
  }

  private ObjectReader markedReader(ClassMarks marks) {
    ObjectReader reader = marked;
    if (reader == null) {
      JsonMapper mapper = form.seals() ? Mappers.MARKED_STATE : Mappers.MARKED_STORE;
      reader = withInitial(mapper.readerFor(type));
      marked = reader;
    }
    return reader.withAttribute(ClassMarks.class, marks);
  }

  /** Types alone don't show every place where a record can be, so values are checked too. */
  @SuppressWarnings("ReferenceEquality") // The whole value is that very instance.
  private void requireNoMigratedPart(@Nullable T value) {
    ValueTree tree = migrated.isEmpty() ? null : ValueTree.of(value);
    if (tree != null) {
      tree.forEachRecord(
          record -> {
            Class<?> found = record.value().getClass();
            boolean whole = record.value() == value && type.hasRawClass(found);
            if (migrated.contains(found) && !whole) {
              throw new UnreadableException(StorableTypes.migratedInside(found, type));
            }
          });
    }
  }

  /**
   * Writes a value that {@link #fromStore} will be asked for. It is read back at once, so that one
   * that would come back changed, or not at all, fails while nothing depends on it.
   */
  public byte[] toStore(@Nullable T value) {
    requireNoMigratedPart(value);
    if (!form.seals()) {
      try {
        return checked(value, false);
      } catch (BadJsonException refused) {
        return withRequiredFields(value).orElseThrow(() -> refused);
      }
    }
    // A field that is written out may take too much room, or read otherwise than an absent one.
    byte[] full;
    try {
      full = checked(value, false);
    } catch (BadJsonException refused) {
      return sparse(value).orElseThrow(() -> refused);
    }
    int limit = form == Form.COMMAND_RESULT ? Json.MAX_STEP_RESULT : Json.MAX_BYTES;
    return full.length < limit ? full : sparse(value).orElse(full);
  }

  /** An empty value that {@code @JsonInclude} omits would be read back as null. */
  private Optional<byte[]> withRequiredFields(@Nullable T value) {
    try {
      byte[] stored = stored(new RootWriter(Mappers.REQUESTS, type).write(value), false);
      RoundTrip.requireSame(value, readBack(stored));
      return Optional.of(stored);
    } catch (BadJsonException refused) {
      return Optional.empty();
    }
  }

  private Optional<byte[]> sparse(@Nullable T value) {
    try {
      return Optional.of(checked(value, true));
    } catch (BadJsonException refused) {
      return Optional.empty();
    }
  }

  private byte[] checked(@Nullable T value, boolean sparse) {
    byte[] stored = stored((sparse ? shown : writer).write(value), sparse);
    if (RoundTrip.needsMarks(value, readBack(stored))) {
      stored = write(value, Lineage.Bequest.NOTHING, true, sparse);
      RoundTrip.requireSame(value, readBack(stored));
    }
    return stored;
  }

  private byte[] write(
      @Nullable T value, Lineage.Bequest bequest, boolean withMarks, boolean sparse) {
    byte[] json =
        (sparse ? shown : writer)
            .write(value, (to, root) -> CarryingGenerator.write(to, root, bequest, withMarks));
    if (withMarks) {
      ClassMarks marks = new ClassMarks(json);
      Json.read(skipping(markedReader(marks), new SkippedFields()), json);
      json = marks.pruned();
    }
    return stored(json, sparse);
  }

  /**
   * As {@link #toStore(Object)}, with the fields that were passed over as its records were read.
   */
  public byte[] toStore(T value, UnknownFields.Place place) {
    byte[] plain = toStore(value);
    Lineage.Bequest bequest = place.replace(value);
    byte[] stored = bequest.heirs() == 0 ? plain : carrying(value, bequest, bequest.heirs(), plain);
    Function<Map<Object, Map<String, TokenBuffer>>, byte[]> with =
        passedOver -> {
          byte[] json = withPassedOver(value, bequest, passedOver, plain).orElse(stored);
          return form == Form.DOCUMENT && place.mayLackOmittedFields() ? Seal.withhold(json) : json;
        };
    PassedOverFields.Share share = place.passedOverFor(value);
    byte[] written = with.apply(share.all());
    if (!share.lenders().isEmpty()) {
      place.lent(share, written, with.apply(share.own()));
    }
    return written;
  }

  private Optional<byte[]> withPassedOver(
      T value,
      Lineage.Bequest bequest,
      Map<Object, Map<String, TokenBuffer>> passedOver,
      byte[] plain) {
    if (passedOver.isEmpty()) {
      return Optional.empty();
    }
    try {
      byte[] fuller = carrying(value, bequest.and(passedOver), bequest.heirs(), plain);
      return fuller.length < Json.MAX_BYTES ? Optional.of(fuller) : Optional.empty();
    } catch (RuntimeException noticed) {
      // The reader does take notice of them, so they belong to a form that it has converted.
      return Optional.empty();
    }
  }

  /**
   * For a state that was just written by a build that has every field that any build has had. It
   * can't lack an omitted one, so fields that it lacks from now on are added ones.
   */
  public static byte[] withEveryField(byte[] state) {
    return Seal.isOn(state) ? state : Seal.add(state);
  }

  /** Reading it back must find {@code heirs} records with {@link UnknownFields}. */
  private byte[] carrying(T value, Lineage.Bequest bequest, int heirs, byte[] plain) {
    byte[] stored = write(value, bequest, ClassMarks.anyIn(plain), Seal.isSparse(plain));
    SkippedFields carried = new SkippedFields();
    byte[] json = current(stored);
    T back = read(json, carried);
    findSwallowed(json, back, carried, true);
    if (!RoundTrip.same(value, back)) {
      throw Lineage.unsure(value, "they would change how it is read");
    }
    if (carried.byRecord().size() != heirs) {
      throw Lineage.unsure(value, "its JSON has no place for them");
    }
    return stored;
  }

  private byte[] stored(byte[] written, boolean sparse) {
    boolean versionInSeal = form == Form.COMMAND_RESULT;
    byte[] tagged = (versionInSeal ? Migrations.NONE : migrations).tagged(written);
    return form.seals()
        ? Seal.add(
            sparse ? Seal.markSparse(tagged) : tagged, versionInSeal ? migrations.count() : 0)
        : tagged;
  }

  private T readBack(byte[] stored) {
    try {
      return fromStoreExactly(current(stored));
    } catch (BadJsonException unreadable) {
      throw new BadJsonException(
          "The value could not be read back once stored. " + unreadable.getMessage());
    }
  }

  /** Writes what a migration has returned, for the next version's codec to read. */
  static byte[] migrated(Object value) {
    if (!(value instanceof Record)) {
      return Json.writeRequest(value);
    }
    // A generic record's class does not say enough to read it back, so it keeps every mark.
    return value.getClass().getTypeParameters().length == 0
        ? MIGRATED.get(value.getClass()).toStore(value)
        : CarryingGenerator.write(Mappers.STORE.writer(), value, Lineage.Bequest.NOTHING, true);
  }

  /** Whether {@code stored} is {@code value} to this build. One that it can't read is not. */
  public boolean holds(byte[] stored, @Nullable T value) {
    try {
      return RoundTrip.same(value, fromStore(stored));
    } catch (UnreadableException another) {
      return false;
    }
  }

  /** Writes a value that only goes to a client. */
  public byte[] write(@Nullable T value) {
    return client.write(value);
  }

  public byte[] write(@Nullable T value, int unusedLimit) {
    return write(value);
  }

  /** Whether no part of a value can be changed, so that turns may share it. */
  public static boolean isImmutable(Object value) {
    return Immutability.holds(value);
  }

  /** A value that the application may change without changing {@code value}. */
  public T copy(T value) {
    if (Immutability.holds(value)) {
      return value;
    }
    if (form.seals()) {
      return readBack(toStore(value));
    }
    return readBack(withRequiredFields(value).orElseGet(() -> stored(writer.write(value), false)));
  }
}
