package dev.skald.core.state;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A row's key. Keys sort as unsigned bytes. */
public final class Key implements Comparable<Key> {
  private final byte[] bytes;
  private final int hash;

  public Key(byte[] bytes) {
    this.bytes = bytes;
    hash = hash(bytes, 0, bytes.length);
  }

  public static Key of(Output written) {
    return new Key(written.finish());
  }

  static int hash(byte[] bytes, int from, int length) {
    return (int) Bytes.hash(bytes, from, length);
  }

  public byte[] bytes() {
    return bytes;
  }

  /** The id of its {@link Table}. */
  int table() {
    return bytes[0] & 0xFF;
  }

  /** Reads the key, from {@code offset} on. */
  public Input from(int offset) {
    return new Input(bytes, offset, bytes.length);
  }

  /** The least key greater than this one. */
  public Key next() {
    return new Key(Arrays.copyOf(bytes, bytes.length + 1));
  }

  /** The least key greater than all that start with this one. */
  public Key endOfPrefix() {
    int length = bytes.length;
    while (bytes[length - 1] == -1) {
      length--;
    }
    byte[] end = Arrays.copyOf(bytes, length);
    end[length - 1]++;
    return new Key(end);
  }

  @Override
  public int compareTo(Key other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && hash == key.hash && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
