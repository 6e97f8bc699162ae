package dev.skald.model.value;

import dev.skald.model.wire.Bytes;
import java.util.Arrays;

/**
 * Bytes that every value of a type has, such as a field's name. From 4 to 16 of them are copied and
 * compared as two numbers that may overlap, which the JVM compiles into a record's code.
 */
@SuppressWarnings("ArrayRecordComponent") // Only a record's fields are constants to the JVM.
record Literal(byte[] bytes, int length, long head, long tail) {
  static Literal of(byte[] bytes) {
    int length = bytes.length;
    if (!fitsTwoNumbers(length)) {
      return new Literal(bytes, length, 0, 0);
    }
    return length < 8
        ? new Literal(bytes, length, Bytes.getInt(bytes, 0), Bytes.getInt(bytes, length - 4))
        : new Literal(bytes, length, Bytes.getLong(bytes, 0), Bytes.getLong(bytes, length - 8));
  }

  private static boolean fitsTwoNumbers(int length) {
    return length >= 4 && length <= 16;
  }

  void copyTo(byte[] to, int at) {
    if (!fitsTwoNumbers(length)) {
      System.arraycopy(bytes, 0, to, at, length);
    } else if (length < 8) {
      Bytes.setInt(to, at, (int) head);
      Bytes.setInt(to, at + length - 4, (int) tail);
    } else {
      Bytes.setLong(to, at, head);
      Bytes.setLong(to, at + length - 8, tail);
    }
  }

  boolean isAt(byte[] in, int at) {
    if (!fitsTwoNumbers(length)) {
      return Arrays.equals(bytes, 0, length, in, at, at + length);
    }
    return length < 8 ? areIntsAt(in, at) : areLongsAt(in, at);
  }

  private boolean areIntsAt(byte[] in, int at) {
    return Bytes.getInt(in, at) == head && Bytes.getInt(in, at + length - 4) == tail;
  }

  private boolean areLongsAt(byte[] in, int at) {
    return Bytes.getLong(in, at) == head && Bytes.getLong(in, at + length - 8) == tail;
  }
}
