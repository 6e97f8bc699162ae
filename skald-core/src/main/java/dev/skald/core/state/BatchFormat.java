package dev.skald.core.state;

import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;

/**
 * A log entry's payload: the format's version, the batch's number, a time that had passed, and then
 * changes. A change is an operation, a key and, unless it deletes, a value. The version covers the
 * encoding of every row too.
 */
final class BatchFormat {
  static final int VERSION = 1;

  static final int PUT = 0;

  /** A put of a key that did not exist, so that deleting it before a checkpoint leaves no trace. */
  static final int INSERT = 1;

  static final int DELETE = 2;

  /** Starts a batch, and is also the value of the {@link Table#META} row. */
  record Header(long number, long time) {
    static Header read(Input in) {
      int version = in.u8();
      if (version != VERSION) {
        throw new MalformedException(
            "data of format " + version + " needs a newer release of Skald");
      }
      return new Header(in.varlong(), in.varlong());
    }

    Output writeTo(Output out) {
      return out.u8(VERSION).varint(number).varint(time);
    }
  }

  private BatchFormat() {}
}
