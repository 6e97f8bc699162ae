package dev.skald.core.value;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.skald.core.wire.Output;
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

  public void nothing() {
    raw(NULL);
  }

  public void bool(boolean value) {
    raw(value ? TRUE : FALSE);
  }

  public void whole(long value) {
    reserve(LONGEST_LONG);
    if (value < 0) {
      bytes[size++] = '-';
    }
    // Negative, since that range is the wider.
    long rest = value < 0 ? value : -value;
    int digits = 1;
    for (long bound = -10; digits < 19 && rest <= bound; bound *= 10) {
      digits++;
    }
    byte[] to = bytes;
    size += digits;
    int at = size;
    for (; rest <= -10; rest /= 100) {
      int pair = (int) -(rest % 100);
      to[--at] = (byte) ('0' + pair % 10);
      to[--at] = (byte) ('0' + pair / 10);
    }
    if (digits % 2 == 1) {
      to[at - 1] = (byte) ('0' - rest);
    }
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
