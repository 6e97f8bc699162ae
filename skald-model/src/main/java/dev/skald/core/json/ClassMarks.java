package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.skald.core.wire.Output;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.json.JsonReadContext;
import tools.jackson.core.util.JsonGeneratorDelegate;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Keeps what neither JSON nor a declared type says: that a {@code Map} or a {@code Set} is sorted,
 * and which class a number has in a field of type {@code Object}. A mark follows its value, as a
 * space and some tabs, so every release's reader and every fingerprint passes over it.
 *
 * <p>An instance serves one read, as the attribute under this class. A client's JSON may have such
 * white space by chance, so a mark counts only where it leaves the value and its order as they are.
 */
final class ClassMarks {
  /** Stored by position, as the number of tabs: add only at the end. */
  private enum NumberClass {
    LONG(Long::valueOf),
    DOUBLE(Double::valueOf),
    BIG_DECIMAL(BigDecimal::new),
    BIG_INTEGER(BigInteger::new),
    FLOAT(Float::valueOf),
    SHORT(Short::valueOf),
    BYTE(Byte::valueOf),
    ATOMIC_INTEGER(text -> new AtomicInteger(Integer.parseInt(text))),
    ATOMIC_LONG(text -> new AtomicLong(Long.parseLong(text)));

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    private final Function<String, Number> parse;

    NumberClass(Function<String, Number> parse) {
      this.parse = parse;
    }

    @SuppressWarnings("EnumOrdinal")
    int tabs() {
      return ordinal() + 1;
    }
  }

  private static final int SORTED = 1;

  private static final ClassValue<Map<String, Field>> BY_JSON_NAME =
      new ClassValue<>() {
        @Override
        protected Map<String, Field> computeValue(Class<?> type) {
          Map<String, Field> byName = new HashMap<>();
          Fields.stored(type).forEach(field -> byName.putIfAbsent(field.getName(), field));
          Map<String, Field> byJsonName = new HashMap<>(byName);
          if (!byName.isEmpty() && !JsonNode.class.isAssignableFrom(type)) {
            for (BeanPropertyDefinition property : Annotations.describe(type).findProperties()) {
              Field field = byName.get(property.getInternalName());
              if (field != null) {
                byJsonName.put(property.getName(), field);
              }
            }
          }
          return byJsonName;
        }
      };

  private final byte[] json;

  /** Where those marks begin that have made a difference. */
  private final BitSet used = new BitSet();

  /** Where the marked numbers in {@link MarkedBuffers} end, by the identity of their texts. */
  private final IdentityHashMap<String, Integer> buffered = new IdentityHashMap<>(0);

  /** Whether a value was copied whose place in the JSON is not known. */
  private boolean copiedBlind;

  ClassMarks(byte[] json) {
    this.json = json;
  }

  /** JSON's strings have no plain tab. */
  static boolean anyIn(byte[] json) {
    for (int i = 1; i < json.length; i++) {
      if (json[i] == '\t' && json[i - 1] == ' ') {
        return true;
      }
    }
    return false;
  }

  /** Call it at a number, which was read as {@code plain}. */
  Number number(JsonParser parser, Number plain) {
    String text = parser.getString();
    int end = buffered.getOrDefault(text, endOf(parser));
    Number number = asMarked(text, end);
    // A buffer may read a number's text as a wider class than it would have with no mark.
    if (number == null || (number.getClass() == plain.getClass() && !buffered.containsKey(text))) {
      return plain;
    }
    used.set(end);
    return number;
  }

  /** Call it at a number. Gives the text by which a buffer keeps its mark, if it has one. */
  @Nullable String textToBuffer(JsonParser parser) {
    String text = parser.getString();
    int end = buffered.getOrDefault(text, endOf(parser));
    if (asMarked(text, end) == null) {
      return null;
    }
    String unique = new String(text);
    buffered.put(unique, end);
    return unique;
  }

  private @Nullable Number asMarked(String text, int end) {
    for (NumberClass marked : NumberClass.values()) {
      if (marked.tabs() == tabsAt(end)) {
        try {
          Number number = marked.parse.apply(text);
          return number.toString().equals(text) ? number : null;
        } catch (NumberFormatException byChance) {
          return null;
        }
      }
    }
    return null;
  }

  /** Call it at the end of a map or a set, with its keys or its members. */
  boolean sorts(JsonParser parser, Iterable<?> keys) {
    int end = endOf(parser);
    boolean sorts = tabsAt(end) == SORTED && ascend(keys);
    if (sorts) {
      used.set(end);
    }
    return sorts;
  }

  /**
   * Reads a value that this build has no type for. The copy has its marks, if they can be found.
   */
  TokenBuffer copy(JsonParser parser, DeserializationContext context) {
    JsonToken first = parser.currentToken();
    int start = (int) parser.currentTokenLocation().getByteOffset();
    TokenBuffer tokens = context.bufferAsCopyOfValue(parser);
    if (!first.isNumeric() && !first.isStructStart()) {
      return tokens;
    }
    int end = endOf(parser);
    if (end < 0) {
      copiedBlind = true;
      return tokens;
    }
    end += tabsAt(end) == 0 ? 0 : tabsAt(end) + 1;
    used.set(start, end);
    TokenBuffer text = TokenBuffer.forGeneration();
    text.writeRawValue(new String(json, start, end - start, UTF_8));
    return text;
  }

  /** Call it after the read. Whether a mark is left that may belong in a {@link #copy}. */
  boolean mayBeLost() {
    return copiedBlind && pruned().length < json.length;
  }

  @SuppressWarnings("unchecked") // Keys of unlike classes throw.
  private static boolean ascend(Iterable<?> keys) {
    Object last = null;
    try {
      for (Object key : keys) {
        if (!(key instanceof Comparable<?> next)
            || (last != null && ((Comparable<Object>) next).compareTo(last) <= 0)) {
          return false;
        }
        last = key;
      }
      return true;
    } catch (ClassCastException unlike) {
      return false;
    }
  }

  /** Jackson replays the fields before a type's tag from a buffer, which has lost their places. */
  private static int endOf(JsonParser parser) {
    return parser.streamReadContext() instanceof JsonReadContext
        ? (int) parser.currentTokenLocation().getByteOffset() + parser.getStringLength()
        : -1;
  }

  private int tabsAt(int at) {
    int tabs = 0;
    if (at >= 0 && at < json.length && json[at] == ' ') {
      while (at + tabs + 1 < json.length && json[at + tabs + 1] == '\t') {
        tabs++;
      }
    }
    return tabs;
  }

  /** The JSON with only those marks that the read has needed. */
  byte[] pruned() {
    Output kept = new Output(json.length);
    int at = 0;
    while (at < json.length) {
      int tabs = tabsAt(at);
      if (tabs > 0 && !used.get(at)) {
        at += tabs + 1;
      } else {
        kept.u8(json[at++]);
      }
    }
    return kept.toBytes();
  }

  /** Tells the {@link Generator} of the numbers that Jackson writes as an int or a long. */
  static final class Disguises extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    private static final Map<Class<?>, NumberClass> CLASSES =
        Map.of(
            Byte.class, NumberClass.BYTE,
            AtomicInteger.class, NumberClass.ATOMIC_INTEGER,
            AtomicLong.class, NumberClass.ATOMIC_LONG);

    @Override
    public ValueSerializer<?> modifySerializer(
        SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> standard) {
      NumberClass marked = CLASSES.get(bean.getBeanClass());
      return marked == null ? standard : new Disguised(standard, marked);
    }
  }

  private static final class Disguised extends DelegatingSerializer {
    private final NumberClass marked;

    Disguised(ValueSerializer<?> standard, NumberClass marked) {
      super(standard);
      this.marked = marked;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> standard) {
      return new Disguised(standard, marked);
    }

    /** Null asks for a new serializer, and Jackson's own method would try to delegate to it. */
    @Override
    public @Nullable ValueSerializer<?> withFormatOverrides(
        SerializationConfig config, JsonFormat.Value format) {
      ValueSerializer<?> formatted = getDelegatee().withFormatOverrides(config, format);
      return formatted == null ? null : new Disguised(formatted, marked);
    }

    @Override
    public void serialize(Object number, JsonGenerator out, SerializationContext context) {
      if (out instanceof CarryingGenerator carrying
          && carrying.delegate() instanceof Generator marks) {
        marks.disguised = marked;
        super.serialize(number, out, context);
        marks.disguised = null;
      } else {
        super.serialize(number, out, context);
      }
    }
  }

  /** Marks all that it can, since only a reader knows the declared types. */
  static final class Generator extends JsonGeneratorDelegate {
    /** The class of the number that is being written, if Jackson writes it as another's. */
    private @Nullable NumberClass disguised;

    Generator(JsonGenerator json) {
      super(json, false);
    }

    @Override
    public JsonGenerator writeEndObject() {
      @Nullable Object ended = currentValue();
      super.writeEndObject();
      return ended instanceof SortedMap<?, ?> || field() instanceof SortedMap<?, ?>
          ? mark(SORTED)
          : this;
    }

    @Override
    public JsonGenerator writeEndArray() {
      @Nullable Object ended = currentValue();
      super.writeEndArray();
      return ended instanceof SortedSet<?> || field() instanceof SortedSet<?> ? mark(SORTED) : this;
    }

    /** What is in the field that was just written, whose getter may have given a view or a copy. */
    private @Nullable Object field() {
      TokenStreamContext place = streamWriteContext();
      Object owner = place.currentValue();
      if (owner == null || !place.inObject() || Annotations.isJdk(owner.getClass())) {
        return null;
      }
      Field field = BY_JSON_NAME.get(owner.getClass()).get(place.currentName());
      return field == null ? null : Fields.get(field, owner);
    }

    @Override
    public JsonGenerator writeNumber(int number) {
      super.writeNumber(number);
      return disguised == null ? this : mark(disguised.tabs());
    }

    @Override
    public JsonGenerator writeNumber(long number) {
      super.writeNumber(number);
      return mark((disguised == null ? NumberClass.LONG : disguised).tabs());
    }

    @Override
    public JsonGenerator writeNumber(double number) {
      super.writeNumber(number);
      return mark(NumberClass.DOUBLE.tabs());
    }

    @Override
    public JsonGenerator writeNumber(BigDecimal number) {
      super.writeNumber(number);
      return mark(NumberClass.BIG_DECIMAL.tabs());
    }

    @Override
    public JsonGenerator writeNumber(BigInteger number) {
      super.writeNumber(number);
      return mark(NumberClass.BIG_INTEGER.tabs());
    }

    @Override
    public JsonGenerator writeNumber(float number) {
      super.writeNumber(number);
      return mark(NumberClass.FLOAT.tabs());
    }

    @Override
    public JsonGenerator writeNumber(short number) {
      super.writeNumber(number);
      return mark(NumberClass.SHORT.tabs());
    }

    private JsonGenerator mark(int tabs) {
      return writeRaw(" " + "\t".repeat(tabs));
    }
  }
}
