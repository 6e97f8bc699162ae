package dev.skald.core.state;

import dev.skald.core.port.Log;
import dev.skald.core.wire.Format;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * A log entry's payload: the format's version, the batch's number, a time that had passed, and then
 * the length of its changes and the changes themselves, as one LZ4 block. A change is an operation,
 * a key and, unless it deletes, a value. The version covers the encoding of every row too.
 */
final class BatchFormat {
  static final int PUT = 0;

  /** A put of a key that did not exist, so that deleting it before a checkpoint leaves no trace. */
  static final int INSERT = 1;

  static final int DELETE = 2;

  /** LZ4 needs at least a byte for this many. */
  private static final int MOST_EXPANSION = 255;

  private static final int SCRATCH_BYTES = 1 << 20;
  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[SCRATCH_BYTES]);

  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  /** Starts a batch, and is also the value of the {@link Table#META} row. */
  record Header(long number, long time) {
    static Header read(Input in) {
      int version = in.u8();
      if (!Format.isReadable(version)) {
        throw new MalformedException(
            "data of format " + version + " needs a newer release of Skald");
      }
      return new Header(in.varlong(), in.varlong());
    }

    Output writeTo(Output out) {
      return out.u8(Format.NEWEST).varint(number).varint(time);
    }
  }

  private BatchFormat() {}

  /** Makes a batch, in {@code scratch} first. */
  static byte[] pack(Header header, Output changes, Output scratch) {
    int room = COMPRESSOR.maxCompressedLength(changes.size());
    int start = header.writeTo(scratch.clear()).varint(changes.size()).size();
    byte[] buffer = scratch.reserve(room).array();
    return Arrays.copyOf(
        buffer,
        start + COMPRESSOR.compress(changes.array(), 0, changes.size(), buffer, start, room));
  }

  /** The length of a batch's changes. {@code in} is after its header. */
  static int changesLength(Input in) {
    int length = in.varint();
    if (length >= Log.MAX_PAYLOAD || length > (long) MOST_EXPANSION * in.remaining()) {
      throw new MalformedException("a batch is too long");
    }
    return length;
  }

  /** Throws MalformedException unless every change of the batch can be read. */
  static void check(byte[] batch) {
    Input packed = new Input(batch);
    Header.read(packed);
    int length = changesLength(packed);
    byte[] changes = length <= SCRATCH_BYTES ? SCRATCH.get() : new byte[length];
    unpack(batch, packed, changes, 0, length);
    for (Input in = new Input(changes, 0, length); in.remaining() > 0; ) {
      int operation = in.u8();
      int keyLength = in.varint();
      skipChange(operation, keyLength, in);
    }
  }

  /** Passes over a change from its key on, and returns where that is. */
  static int skipChange(int operation, int keyLength, Input in) {
    int keyAt = in.skip(keyLength);
    if (keyLength == 0 || operation > DELETE) {
      throw new MalformedException("a batch holds an unknown change");
    }
    if (operation != DELETE) {
      in.skip(in.varint());
    }
    return keyAt;
  }

  /** Unpacks the rest of a batch, which must be {@code length} bytes of changes, at {@code at}. */
  static void unpack(byte[] batch, Input rest, byte[] into, int at, int length) {
    try {
      if (DECOMPRESSOR.decompress(batch, rest.position(), rest.remaining(), into, at, length)
          != length) {
        throw new MalformedException("a batch is shorter than it says");
      }
    } catch (LZ4Exception garbled) {
      throw new MalformedException("a batch can't be decompressed: " + garbled.getMessage());
    }
  }
}
