package dev.skald.model.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.wire.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link ValueWriter} wrote, from a slice of an array. It is not for clients. */
final class ValueReader {
  private static final int END = -1;
  private static final int SAFE_DIGITS = 18;

  /**
   * Null on the first try, which takes only records that have exactly this build's fields, in
   * order.
   */
  final @Nullable LenientRead lenient;

  private final byte[] bytes;
  private final int end;
  private int at;

  ValueReader(byte[] bytes, int from, int end, @Nullable LenientRead lenient) {
    this.bytes = bytes;
    this.at = from;
    this.end = end;
    this.lenient = lenient;
  }

  int position() {
    return at;
  }

  int peek() {
    return at < end ? bytes[at] & 0xFF : END;
  }

  int next() {
    if (at == end) {
      throw new Fault("ends too soon");
    }
    return bytes[at++] & 0xFF;
  }

  boolean take(int expected) {
    if (peek() != expected) {
      return false;
    }
    at++;
    return true;
  }

  boolean take(byte[] text) {
    if (text.length > end - at
        || !Arrays.equals(text, 0, text.length, bytes, at, at + text.length)) {
      return false;
    }
    at += text.length;
    return true;
  }

  void expect(byte[] text) {
    if (!take(text)) {
      throw new Fault("is malformed");
    }
  }

  void expect(Literal text) {
    if (text.length() > end - at || !text.isAt(bytes, at)) {
      throw new Fault("is malformed");
    }
    at += text.length();
  }

  void expect(char expected) {
    if (!take(expected)) {
      throw new Fault(
          switch (expected) {
            case '{' -> "was not stored as an object";
            case '[' -> "was not stored as an array";
            case '"' -> "was not stored as a string";
            default -> "is malformed";
          });
    }
  }

  void expectEnd() {
    if (at != end && peek() != Marker.SHOWN) {
      throw new Fault("is malformed");
    }
  }

  /** Whether an object or an array has another member. It passes the comma or the bracket. */
  boolean hasMember(boolean first, char closing) {
    if (take(closing)) {
      return false;
    } else if (!first) {
      expect(',');
    }
    return true;
  }

  boolean bool() {
    if (take(ValueWriter.TRUE)) {
      return true;
    } else if (take(ValueWriter.FALSE)) {
      return false;
    }
    throw new Fault("was not stored as true or false");
  }

  long whole() {
    int first = peek() == '-' ? at + 1 : at;
    int last = first;
    long value = 0;
    for (; last < end && bytes[last] >= '0' && bytes[last] <= '9'; last++) {
      value = 10 * value + (bytes[last] - '0');
    }
    if (last == first || last - first > SAFE_DIGITS || (last < end && isInToken(bytes[last]))) {
      return longWhole();
    }
    value = first == at ? value : -value;
    at = last;
    return value;
  }

  private long longWhole() {
    try {
      return Long.parseLong(token());
    } catch (NumberFormatException other) {
      throw new Fault("was not stored as a whole number in its range");
    }
  }

  int integer() {
    long value = whole();
    if (value != (int) value) {
      throw new Fault("was not stored as a whole number in its range");
    }
    return (int) value;
  }

  /** A number or a literal, as it is spelt. It is empty if anything else comes next. */
  String token() {
    int from = at;
    while (at < end && isInToken(bytes[at])) {
      at++;
    }
    return new String(bytes, from, at - from, ISO_8859_1);
  }

  private static boolean isInToken(byte c) {
    return (c >= '0' && c <= '9')
        || (c >= 'a' && c <= 'z')
        || c == '.'
        || c == '-'
        || c == '+'
        || c == 'E';
  }

  String string() {
    expect('"');
    String run = unescapedRun();
    if (next() == '"') {
      return run;
    }
    StringBuilder text = new StringBuilder(run);
    do {
      text.append(escaped()).append(unescapedRun());
    } while (next() != '"');
    return text.toString();
  }

  private String unescapedRun() {
    int from = at;
    at = Bytes.indexOfEither(bytes, from, end, '"', '\\');
    return textSince(from);
  }

  private char escaped() {
    int c = next();
    if (c != 'u') {
      int named = "btnfr".indexOf(c);
      return named < 0 ? (char) c : "\b\t\n\f\r".charAt(named);
    }
    int code = 0;
    for (int i = 0; i < 4; i++) {
      code = 16 * code + Character.digit(next(), 16);
    }
    return (char) code;
  }

  /** A field's name or a map's key, and its colon. */
  String name() {
    String name = string();
    expect(':');
    return name;
  }

  String textSince(int position) {
    return new String(bytes, position, at - position, UTF_8);
  }
}
