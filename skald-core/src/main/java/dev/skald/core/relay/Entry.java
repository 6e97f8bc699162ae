package dev.skald.core.relay;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Arrays;

/**
 * One frame or {@link Beacon} in a bundle, which is nothing but entries. Routers don't read the
 * frame, so it keeps the stamp of its origin's history.
 */
@SuppressWarnings("ArrayRecordComponent") // It is a view, and is never compared.
record Entry(int origin, int destination, int flags, byte[] array, int offset, int length) {
  static final int URGENT = 1;

  /** Whoever holds it must hand it to its destination. So no entry visits a third router. */
  static final int LAST_HOP = 2;

  static final int BEACON = 4;

  /** It can wait some milliseconds for a write that is made anyway. */
  static final int PATIENT = 8;

  static Entry of(int origin, int destination, int flags, byte[] body) {
    return new Entry(origin, destination, flags, body, 0, body.length);
  }

  static Entry read(Input in) {
    int origin = in.varint();
    int destination = in.varint();
    int flags = in.u8();
    int length = in.count();
    return new Entry(origin, destination, flags, in.array(), in.skip(length), length);
  }

  boolean has(int flag) {
    return (flags & flag) != 0;
  }

  void writeTo(Output out, int moreFlags) {
    out.varint(origin).varint(destination).u8(flags | moreFlags);
    out.varint(length).raw(array, offset, length);
  }

  byte[] body() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }
}
