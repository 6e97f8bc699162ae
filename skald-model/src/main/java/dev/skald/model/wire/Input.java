package dev.skald.model.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link Output} wrote. Anything else throws {@link MalformedException}. */
public final class Input {
  private final byte[] bytes;
  private final int end;
  private int at;

  public Input(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public Input(byte[] bytes, int from, int end) {
    this.bytes = bytes;
    this.at = from;
    this.end = end;
  }

  /** The array that it reads, which must not be changed. */
  public byte[] array() {
    return bytes;
  }

  public int position() {
    return at;
  }

  public int remaining() {
    return end - at;
  }

  /** Reads what {@link Output#fields} wrote, which may be nothing. An item always follows. */
  public Fields fields() {
    require(1);
    if (bytes[at] != Fields.MARK_FIRST) {
      return Fields.NONE;
    }
    require(2);
    if (bytes[at + 1] != Fields.MARK_SECOND) {
      return Fields.NONE;
    }
    at += 2;
    return Fields.read(this);
  }

  public int u8() {
    return bytes[skip(1)] & 0xFF;
  }

  public boolean bool() {
    return u8() != 0;
  }

  public int i32() {
    return Bytes.getInt(bytes, skip(4));
  }

  public long i64() {
    return Bytes.getLong(bytes, skip(8));
  }

  public long varlong() {
    long value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      int next = u8();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedException("a number has over 64 bits");
  }

  /** A number from 0 to {@link Integer#MAX_VALUE}. */
  public int varint() {
    if (at < end && bytes[at] >= 0) {
      return bytes[at++];
    }
    long value = varlong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedException("a number is out of range: " + value);
    }
    return (int) value;
  }

  /** The number of items that follow, each of at least one byte. */
  public int count() {
    int count = varint();
    require(count);
    return count;
  }

  /** A count, and then that many items. */
  public <T> List<T> list(Function<Input, T> reader) {
    List<T> items = new ArrayList<>();
    for (int left = count(); left > 0; left--) {
      items.add(reader.apply(this));
    }
    return items;
  }

  /** One of {@code values}, written as its position in one byte. */
  public <T> T oneOf(T[] values) {
    int position = u8();
    if (position >= values.length) {
      throw new MalformedException("unknown kind " + position);
    }
    return values[position];
  }

  public byte[] bytes() {
    return raw(varint());
  }

  /** As {@link #bytes}, without a copy. */
  public Input slice() {
    return new Input(bytes, skip(varint()), at);
  }

  public String string() {
    int length = varint();
    return length == 0 ? "" : new String(bytes, skip(length), length, UTF_8);
  }

  /** As {@link #string}, for one of a few that come again and again. */
  public String name() {
    int length = varint();
    return length == 0 ? "" : NameCache.decode(bytes, skip(length), length);
  }

  public byte[] raw(int length) {
    int from = skip(length);
    return length == 0 ? Bytes.EMPTY : Arrays.copyOfRange(bytes, from, at);
  }

  /** The bytes read since {@code start}, an earlier {@link #position}. */
  public byte[] since(int start) {
    return Arrays.copyOfRange(bytes, start, at);
  }

  /** All that is left, as a buffer of its own. */
  public Output copyRest() {
    int length = remaining();
    return new Output(length).raw(bytes, skip(length), length);
  }

  /** Passes over {@code length} bytes, and returns where they start. */
  public int skip(int length) {
    require(length);
    at += length;
    return at - length;
  }

  private void require(int length) {
    if (length < 0 || length > end - at) {
      throw new MalformedException("needed " + length + " bytes, but " + (end - at) + " are left");
    }
  }

  /** Another reader of what remains, which leaves this one where it is. */
  public Input duplicate() {
    return new Input(bytes, at, end);
  }
}
