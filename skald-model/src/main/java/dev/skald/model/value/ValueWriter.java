package dev.skald.model.value;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/** Appends one value's JSON, without white space, to the end of an {@link Output}. */
public final class ValueWriter {
  static final int MAX_DEPTH = 500;
  static final byte[] NULL = "null".getBytes(US_ASCII);
  static final byte[] TRUE = "true".getBytes(US_ASCII);
  static final byte[] FALSE = "false".getBytes(US_ASCII);

  /** Far above every limit on a value's size. It stops one that would fill the heap. */
  private static final int MAX_BYTES = 32 << 20;

  private static final String HEX = "0123456789ABCDEF";
  private static final int LONGEST_CHAR = 6;
  private static final int LONGEST_LONG = 20;
  private static final int EIGHT_DIGITS = 100_000_000;
  private static final long ZEROES = 0x3030_3030_3030_3030L;

  /** Set if an {@code Object} may be of any class that can be stored. */
  final @Nullable ValueTypes undeclared;

  /** Set once only reading the value back can show that it survives. */
  boolean doubtful;

  private final Output target;
  private final int start;
  private byte[] bytes;
  private int size;
  private int depth;

  public ValueWriter(Output target) {
    this(target, null);
  }

  ValueWriter(Output target, @Nullable ValueTypes undeclared) {
    this.target = target;
    this.undeclared = undeclared;
    bytes = target.array();
    start = target.size();
    size = start;
  }

  /** Makes what was written part of the target. */
  public void finish() {
    target.resize(size);
  }

  void open(char bracket) {
    if (++depth > MAX_DEPTH) {
      throw new Fault("can't be stored: it is nested too deeply");
    }
    u8(bracket);
  }

  void close(char bracket) {
    depth--;
    u8(bracket);
  }

  public void u8(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
  }

  void raw(byte[] text) {
    reserve(text.length);
    System.arraycopy(text, 0, bytes, size, text.length);
    size += text.length;
  }

  void raw(Literal text) {
    reserve(text.length());
    text.copyTo(bytes, size);
    size += text.length();
  }

  public void nothing() {
    raw(NULL);
  }

  public void bool(boolean value) {
    raw(value ? TRUE : FALSE);
  }

  public void whole(long value) {
    reserve(LONGEST_LONG);
    if (value >= 0 && value < EIGHT_DIGITS) {
      shortWhole((int) value);
    } else {
      longWhole(value);
    }
  }

  /** It has no branch on the number of digits, which a processor can't predict. */
  private void shortWhole(int value) {
    long digits = digitsOf(value);
    int zeroes = Long.numberOfLeadingZeros(digits | 1) / 8;
    Bytes.setLong(bytes, size, (digits | ZEROES) << (8 * zeroes));
    size += 8 - zeroes;
  }

  private void longWhole(long value) {
    if (value < 0 && value > -EIGHT_DIGITS) {
      u8('-');
      shortWhole((int) -value);
    } else {
      whole(value / EIGHT_DIGITS);
      Bytes.setLong(bytes, size, digitsOf(Math.abs((int) (value % EIGHT_DIGITS))) | ZEROES);
      size += 8;
    }
  }

  /** Eight decimal digits, one to a byte. Each multiplication divides all the parts at once. */
  private static long digitsOf(int value) {
    long fours = ((long) (value / 10_000) << 32) | (value % 10_000);
    long hundreds = ((fours * 10_486) >>> 20) & 0x7F_0000_007FL;
    long pairs = (hundreds << 16) | (fours - 100 * hundreds);
    long tens = ((pairs * 103) >>> 10) & 0xF_000F_000F_000FL;
    return (tens << 8) | (pairs - 10 * tens);
  }

  public void string(String text) {
    int length = text.length();
    reserve(length + 2);
    byte[] to = bytes;
    int at = size + 1;
    to[size] = '"';
    for (int i = 0; i < length; i++) {
      char c = text.charAt(i);
      if (c < ' ' || c >= 0x80 || c == '"' || c == '\\') {
        size = at + i;
        restOfString(text, i);
        return;
      }
      to[at + i] = (byte) c;
    }
    to[at + length] = '"';
    size = at + length + 1;
  }

  private void restOfString(String text, int from) {
    for (int i = from; i < text.length(); i++) {
      int c = text.codePointAt(i);
      reserve(LONGEST_CHAR);
      if (c == '"' || c == '\\' || c == '\n') {
        bytes[size++] = '\\';
        bytes[size++] = (byte) (c == '\n' ? 'n' : c);
      } else if (c < ' ' || (c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE)) {
        escape(c); // UTF-8 has no place for half a character.
      } else if (c < 0x80) {
        bytes[size++] = (byte) c;
      } else {
        int more = c < 0x800 ? 1 : c < 0x10000 ? 2 : 3;
        bytes[size++] = (byte) ((0xFF80 >> more) | (c >> (6 * more)));
        for (int shift = 6 * (more - 1); shift >= 0; shift -= 6) {
          bytes[size++] = (byte) (0x80 | ((c >> shift) & 0x3F));
        }
        i += Character.charCount(c) - 1;
      }
    }
    u8('"');
  }

  private void escape(int c) {
    bytes[size++] = '\\';
    int named = "\b\t\f\r".indexOf(c);
    if (named >= 0) {
      bytes[size++] = (byte) "btfr".charAt(named);
      return;
    }
    bytes[size++] = 'u';
    for (int shift = 12; shift >= 0; shift -= 4) {
      bytes[size++] = (byte) HEX.charAt((c >> shift) & 0xF);
    }
  }

  private void reserve(int more) {
    if (more > bytes.length - size) {
      grow(more);
    }
  }

  private void grow(int more) {
    if (more > MAX_BYTES - (size - start)) {
      throw new Fault("can't be stored: it is too large");
    }
    bytes = target.reserve(size - target.size() + more).array();
  }

  /** {@code text} as a JSON string, between two ASCII affixes. */
  static byte[] quoted(String before, String text, String after) {
    Output target = new Output(32).raw(before.getBytes(US_ASCII));
    ValueWriter out = new ValueWriter(target, null);
    out.string(text);
    out.finish();
    return target.raw(after.getBytes(US_ASCII)).toBytes();
  }
}
