package dev.skald.core.state;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/** A row's value. It is encoded as its batch is sealed, unless it is {@link #settled}. */
public interface Row {

  void writeTo(Output out);

  /**
   * At least the bytes that {@link #writeTo} writes, for keeping a batch to its size. It is asked
   * at every change, so a row that changes often and may be large should know without being
   * encoded.
   */
  default int encodedSize(Output scratch) {
    writeTo(scratch.clear());
    return scratch.size();
  }

  /**
   * Roughly the heap that it holds, if it will soon be read again and so should stay an object
   * after its commit. Otherwise 0.
   */
  default int keptBytes() {
    return 0;
  }

  /**
   * Whether it is small, and is put again after any further change. The first such put in a batch
   * is encoded at once, since the row will have left the processor's cache by the seal.
   */
  default boolean settled() {
    return false;
  }

  /** A value that is only bytes. */
  record Raw(byte[] bytes) implements Row {
    /** The value of a row whose key says it all. */
    public static final Raw EMPTY = new Raw(Bytes.EMPTY);

    public static Raw read(Input in) {
      return new Raw(in.raw(in.remaining()));
    }

    @Override
    public void writeTo(Output out) {
      out.raw(bytes);
    }

    @Override
    public int encodedSize(Output scratch) {
      return bytes.length;
    }
  }

  /** A row that is appended to until its batch is sealed. */
  interface Growing extends Row {
    Output bytes();

    /** What is stored of it once its batch is sealed. That may be in {@code scratch}. */
    Output sealed(int format, Output scratch);

    @Override
    default void writeTo(Output out) {
      out.raw(bytes().array(), 0, bytes().size());
    }

    default int weight() {
      return bytes().size();
    }

    @Override
    default int encodedSize(Output scratch) {
      return bytes().size();
    }
  }
}
