package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Reads JSON in UTF-8 where it lies, for a caller that knows what comes next. Making one of
 * Jackson's parsers costs more than reading a short body does. It takes only what RFC 8259 allows,
 * and does not say why it refuses: the caller then has Jackson read the same bytes.
 */
public final class JsonCursor {
  /** The text is not JSON, or not what was asked for. */
  public static final class Unexpected extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Unexpected() {
      super(null, null, false, false);
    }
  }

  /** A field's name, and the bytes that spell it unless it is escaped. */
  public static final class Name {
    private final String text;
    private final byte[] quoted;

    /** The text must need no escape. */
    public Name(String text) {
      this.text = text;
      quoted = ('"' + text + '"').getBytes(UTF_8);
    }

    public String text() {
      return text;
    }
  }

  private static final int END = -1;
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final byte[] TRUE = "true".getBytes(US_ASCII);
  private static final byte[] FALSE = "false".getBytes(US_ASCII);
  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";

  /** No number of this many digits overflows a long. */
  private static final int SAFE_DIGITS = 18;

  private final byte[] bytes;
  private int at;
  private int depth;

  public JsonCursor(byte[] json) {
    bytes = json;
    takeHere(BYTE_ORDER_MARK);
  }

  /** The first byte of the next token. */
  public int peek() {
    for (; at < bytes.length; at++) {
      int next = bytes[at] & 0xFF;
      if (next > ' ' || (next != ' ' && next != '\n' && next != '\r' && next != '\t')) {
        return next;
      }
    }
    return END;
  }

  public boolean atEnd() {
    return peek() == END;
  }

  /** Enters an object or an array, and says whether it has a member. */
  public boolean enter(char opening, char closing) {
    require(take(opening) && ++depth <= JsonMappers.MAX_DEPTH);
    return !leave(closing);
  }

  /** After a member, says whether another follows, or else leaves the object or the array. */
  public boolean hasMore(char closing) {
    boolean more = take(',');
    require(more || leave(closing));
    return more;
  }

  /** Passes a field's name, if it is that one and has no escape. */
  public boolean takeName(Name name) {
    peek();
    boolean found = takeHere(name.quoted);
    require(!found || take(':'));
    return found;
  }

  public String name() {
    String name = string();
    require(StrictScalars.isUnicode(name) && take(':'));
    return name;
  }

  public boolean takeNull() {
    return peek() == 'n' && takeHere(NULL);
  }

  public boolean bool() {
    boolean value = peek() == 't';
    require(takeHere(value ? TRUE : FALSE));
    return value;
  }

  /** A number in the range of a long, with no fraction and no exponent. */
  public long whole() {
    peek();
    int from = at;
    require(skipNumber());
    int first = bytes[from] == '-' ? from + 1 : from;
    if (at - first > SAFE_DIGITS) {
      try {
        return Long.parseLong(new String(bytes, from, at - from, ISO_8859_1));
      } catch (NumberFormatException tooLarge) {
        throw new Unexpected();
      }
    }
    long value = 0;
    for (int i = first; i < at; i++) {
      value = 10 * value + (bytes[i] - '0');
    }
    return first == from ? value : -value;
  }

  /** An escape may leave half of a surrogate pair in it. */
  public String string() {
    return string("");
  }

  /** The same, but it gives {@code likely} itself in place of a copy of that. */
  public String string(String likely) {
    require(take('"'));
    int from = at;
    skipAscii();
    if (!takeHere('"')) {
      return restOfString(from);
    }
    int length = at - 1 - from;
    boolean same = length == likely.length();
    for (int i = 0; same && i < length; i++) {
      same = bytes[from + i] == likely.charAt(i);
    }
    return same ? likely : new String(bytes, from, length, ISO_8859_1);
  }

  /** The next value's bytes. */
  public byte[] slice() {
    peek();
    int from = at;
    skipValue();
    return Arrays.copyOfRange(bytes, from, at);
  }

  public void skipValue() {
    switch (peek()) {
      case '"' -> skipString();
      case '{' -> {
        for (boolean more = enter('{', '}'); more; more = hasMore('}')) {
          require(StrictScalars.isUnicode(skipString()) && take(':'));
          skipValue();
        }
      }
      case '[' -> {
        for (boolean more = enter('[', ']'); more; more = hasMore(']')) {
          skipValue();
        }
      }
      case 't', 'f' -> bool();
      case 'n' -> require(takeNull());
      default -> skipNumber();
    }
  }

  /** Gives what follows its first run of ASCII. */
  private String skipString() {
    require(take('"'));
    skipAscii();
    return takeHere('"') ? "" : restOfString(at);
  }

  /** Passes the characters of ASCII that stand for themselves in a string. */
  private void skipAscii() {
    int next = at;
    while (next < bytes.length && bytes[next] >= ' ' && bytes[next] != '"' && bytes[next] != '\\') {
      next++;
    }
    at = next;
  }

  private String restOfString(int from) {
    StringBuilder text = new StringBuilder();
    for (int run = from; ; run = at) {
      boolean ascii = true;
      for (skipAscii(); at < bytes.length && bytes[at] < 0; skipAscii()) {
        ascii = false;
        at++;
      }
      text.append(ascii ? new String(bytes, run, at - run, ISO_8859_1) : decodeSince(run));
      if (takeHere('"')) {
        return text.toString();
      }
      require(takeHere('\\') && at < bytes.length);
      text.append(takeHere('u') ? hexadecimal() : escaped());
    }
  }

  private String decodeSince(int from) {
    String text = new String(bytes, from, at - from, UTF_8);
    if (text.indexOf('\uFFFD') >= 0) {
      try {
        UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, from, at - from));
      } catch (CharacterCodingException notUtf8) {
        throw new Unexpected();
      }
    }
    return text;
  }

  private char escaped() {
    int which = ESCAPES.indexOf(bytes[at++]);
    require(which >= 0);
    return ESCAPED.charAt(which);
  }

  private char hexadecimal() {
    int code = 0;
    for (int left = 4; left > 0; left--) {
      require(at < bytes.length && HexFormat.isHexDigit(bytes[at]));
      code = code << 4 | HexFormat.fromHexDigit(bytes[at++]);
    }
    return (char) code;
  }

  /** Says whether it had neither a fraction nor an exponent. */
  private boolean skipNumber() {
    takeHere('-');
    if (!takeHere('0')) {
      skipDigits();
    }
    int endOfWhole = at;
    if (takeHere('.')) {
      skipDigits();
    }
    if (takeHere('e') || takeHere('E')) {
      if (!takeHere('+')) {
        takeHere('-');
      }
      skipDigits();
    }
    return at == endOfWhole;
  }

  private void skipDigits() {
    int next = at;
    while (next < bytes.length && bytes[next] >= '0' && bytes[next] <= '9') {
      next++;
    }
    require(next > at);
    at = next;
  }

  private boolean leave(char closing) {
    boolean found = take(closing);
    depth -= found ? 1 : 0;
    return found;
  }

  private boolean take(char mark) {
    boolean found = peek() == mark;
    at += found ? 1 : 0;
    return found;
  }

  private boolean takeHere(char mark) {
    boolean found = at < bytes.length && bytes[at] == mark;
    at += found ? 1 : 0;
    return found;
  }

  private boolean takeHere(byte[] text) {
    if (text.length > bytes.length - at) {
      return false;
    }
    for (int i = 0; i < text.length; i++) {
      if (bytes[at + i] != text[i]) {
        return false;
      }
    }
    at += text.length;
    return true;
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw new Unexpected();
    }
  }
}
