package dev.skald.model.legacyjson;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.json.JsonReadContext;

/**
 * How format 3 kept what neither JSON nor a declared type says: that a {@code Map} or a {@code Set}
 * is sorted, and which class a number has in a field of type {@code Object}. A mark follows its
 * value, as a space and some tabs.
 *
 * <p>An instance serves one read, as the attribute under this class. A client's JSON may have such
 * white space by chance, so a mark counts only where it leaves the value and its order as they are.
 */
final class ClassMarks {
  /** A number's mark has as many tabs as its place here, counted from 1. */
  private static final List<Function<String, Number>> NUMBERS =
      List.of(
          Long::valueOf,
          Double::valueOf,
          BigDecimal::new,
          BigInteger::new,
          Float::valueOf,
          Short::valueOf,
          Byte::valueOf,
          text -> new AtomicInteger(Integer.parseInt(text)),
          text -> new AtomicLong(Long.parseLong(text)));

  private static final int SORTED = 1;

  private final byte[] json;

  /** Where the marked numbers in {@link MarkedBuffers} end, by the identity of their texts. */
  private final IdentityHashMap<String, Integer> buffered = new IdentityHashMap<>(0);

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
    return number == null ? plain : number;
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
    int tabs = tabsAt(end);
    try {
      Number number = tabs < 1 || tabs > NUMBERS.size() ? null : NUMBERS.get(tabs - 1).apply(text);
      return number != null && number.toString().equals(text) ? number : null;
    } catch (NumberFormatException byChance) {
      return null;
    }
  }

  /** Call it at the end of a map or a set, with its keys or its members. */
  boolean sorts(JsonParser parser, Iterable<?> keys) {
    return tabsAt(endOf(parser)) == SORTED && ascend(keys);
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
}
