package dev.skald.model.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.function.Consumer;

/** A growing buffer that {@link Input} reads back. Fixed-width numbers sort as their bytes do. */
public final class Output {
  private static final int LARGEST_KEPT = 256 << 10;

  private byte[] bytes;
  private int size;

  /** Where the item after the last {@link #fields} starts, so that tests can check its kind. */
  private int afterFields = -1;

  public Output(int capacity) {
    bytes = new byte[capacity];
  }

  public int size() {
    return size;
  }

  /** The backing array, valid up to {@link #size} and until the next write. */
  public byte[] array() {
    return bytes;
  }

  public Output clear() {
    size = 0;
    afterFields = -1;
    return this;
  }

  /** Empties a buffer that lives long, and gives up its array if that has grown large. */
  public void release() {
    clear();
    if (bytes.length > LARGEST_KEPT) {
      bytes = new byte[1024];
    }
  }

  /** Takes back what was written after {@code size}, or takes in what was put in {@link #array}. */
  public Output resize(int size) {
    this.size = Objects.checkIndex(size, bytes.length + 1);
    afterFields = -1;
    return this;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  /** As {@link #toBytes}, for a buffer that is not cleared again, and so need not be copied. */
  public byte[] finish() {
    return size == bytes.length ? bytes : toBytes();
  }

  /** Writes nothing if there are none. {@link Fields} says which items may follow. */
  public Output fields(Fields fields) {
    assert size != afterFields : Fields.MISPLACED;
    fields.writeTo(this);
    afterFields = size;
    return this;
  }

  public Output u8(int value) {
    assert size != afterFields || (value & 0x80) == 0 : Fields.MISPLACED;
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public Output bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  public Output i32(int value) {
    assert size != afterFields : Fields.MISPLACED;
    reserve(4);
    Bytes.setInt(bytes, size, value);
    size += 4;
    return this;
  }

  public Output i64(long value) {
    assert size != afterFields : Fields.MISPLACED;
    reserve(8);
    Bytes.setLong(bytes, size, value);
    size += 8;
    return this;
  }

  /** Seven bits a byte, so small numbers are short and negative ones take ten bytes. */
  public Output varint(long value) {
    if ((value & ~0x7FL) == 0) {
      return u8((int) value);
    }
    reserve(10);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      bytes[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    bytes[size++] = (byte) rest;
    return this;
  }

  /** The bytes, after their length. */
  public Output bytes(byte[] value) {
    return varint(value.length).raw(value);
  }

  public Output string(String value) {
    int length = value.length();
    if (length >= 0x80) {
      return bytes(value.getBytes(UTF_8));
    }
    // Short ASCII text, which is nearly all of it, needs no array in between.
    reserve(length + 1);
    int allBits = 0;
    for (int i = 0; i < length; i++) {
      char c = value.charAt(i);
      allBits |= c;
      bytes[size + 1 + i] = (byte) c;
    }
    if (allBits >= 0x80) {
      return bytes(value.getBytes(UTF_8));
    }
    bytes[size] = (byte) length;
    size += length + 1;
    return this;
  }

  /** What {@link Input#list} reads. {@code writer} adds each item to this buffer. */
  public <T> Output list(Collection<T> items, Consumer<? super T> writer) {
    varint(items.size());
    items.forEach(writer);
    return this;
  }

  /** A list of whole numbers, none of which is negative. */
  public Output varints(Collection<? extends Number> values) {
    return list(values, value -> varint(value.longValue()));
  }

  /** The bytes alone. */
  public Output raw(byte[] value) {
    return raw(value, 0, value.length);
  }

  public Output raw(byte[] value, int from, int length) {
    assert size != afterFields : Fields.MISPLACED;
    reserve(length);
    System.arraycopy(value, from, bytes, size, length);
    size += length;
    return this;
  }

  /** Makes room for {@code more} bytes. */
  public Output reserve(int more) {
    if (more > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more));
    }
    return this;
  }
}
