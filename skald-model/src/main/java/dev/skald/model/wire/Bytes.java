package dev.skald.model.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Big-endian access to byte arrays, and the hash that places keys. */
public final class Bytes {
  @SuppressWarnings("MutablePublicArray") // Nothing in it can change.
  public static final byte[] EMPTY = {};

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final long ONES = 0x0101010101010101L;

  private Bytes() {}

  public static int getInt(byte[] bytes, int at) {
    return (int) INT.get(bytes, at);
  }

  public static long getLong(byte[] bytes, int at) {
    return (long) LONG.get(bytes, at);
  }

  public static void setInt(byte[] bytes, int at, int value) {
    INT.set(bytes, at, value);
  }

  public static void setLong(byte[] bytes, int at, long value) {
    LONG.set(bytes, at, value);
  }

  /** The first place from {@code from} that has either ASCII character, or else {@code to}. */
  public static int indexOfEither(byte[] bytes, int from, int to, char one, char other) {
    int at = from;
    for (; at <= to - Long.BYTES; at += Long.BYTES) {
      long word = getLong(bytes, at);
      long found = zeroBytes(word ^ (one * ONES)) | zeroBytes(word ^ (other * ONES));
      if (found != 0) {
        return at + Long.numberOfLeadingZeros(found) / Byte.SIZE;
      }
    }
    while (at < to && bytes[at] != one && bytes[at] != other) {
      at++;
    }
    return at;
  }

  /** Sets only the top bit of each byte that is 0. */
  private static long zeroBytes(long word) {
    long low = 0x7F * ONES;
    return ~(((word & low) + low) | word | low);
  }

  /** Part of the stored format: changing it would move every object. */
  public static long hash(byte[] bytes, int from, int length) {
    long hash = length;
    int end = from + length;
    int at = from;
    for (; at + 8 <= end; at += 8) {
      hash = mix(hash ^ getLong(bytes, at));
    }
    long tail = 0;
    for (; at < end; at++) {
      tail = tail << 8 | (bytes[at] & 0xFF);
    }
    return mix(hash ^ tail);
  }

  /** Spreads every bit of {@code value} over the result. */
  public static long mix(long value) {
    long x = value + 0x9E3779B97F4A7C15L;
    x = (x ^ x >>> 30) * 0xBF58476D1CE4E5B9L;
    x = (x ^ x >>> 27) * 0x94D049BB133111EBL;
    return x ^ x >>> 31;
  }
}
