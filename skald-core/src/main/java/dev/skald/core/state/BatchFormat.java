package dev.skald.core.state;

import dev.skald.core.port.Log;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Format;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * A log entry's payload: the format's version, the batch's number, a time that had passed, a
 * checksum (from version 2 on), and then the length of its changes and the changes themselves, as
 * one LZ4 block. A change is an operation, a key and, unless it deletes, a value. The version
 * covers the encoding of every row too.
 */
final class BatchFormat {
  static final int PUT = 0;

  /** A put of a key that did not exist, so that deleting it before a checkpoint leaves no trace. */
  static final int INSERT = 1;

  static final int DELETE = 2;

  /** LZ4 needs at least a byte for this many. */
  private static final int MOST_EXPANSION = 255;

  private static final int FIRST_WITH_CHECKSUM = 2;

  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  /** Starts a batch, and is also the value of the {@link Table#META} row. */
  record Header(int format, long number, long time) {
    static Header read(Input in) {
      int version = in.u8();
      if (!Format.isReadable(version)) {
        throw new MalformedException(
            "data of format " + version + " needs a newer release of Skald");
      }
      return new Header(version, in.varlong(), in.varlong());
    }

    /** Reads the start of a batch, and leaves {@code in} at the length of its changes. */
    static Header readOfBatch(Input in) {
      int start = in.position();
      Header header = read(in);
      in.skip(in.array()[start] >= FIRST_WITH_CHECKSUM ? Integer.BYTES : 0);
      return header;
    }

    Output writeTo(Output out) {
      return out.u8(format).varint(number).varint(time);
    }
  }

  private BatchFormat() {}

  /** Makes a batch, in {@code scratch} first. */
  static byte[] pack(Header header, Output changes, Output scratch) {
    int room = COMPRESSOR.maxCompressedLength(changes.size());
    int checksumAt = header.writeTo(scratch.clear()).size();
    int start = scratch.i32(0).varint(changes.size()).size();
    byte[] buffer = scratch.reserve(room).array();
    int length = COMPRESSOR.compress(changes.array(), 0, changes.size(), buffer, start, room);
    byte[] batch = Arrays.copyOf(buffer, start + length);
    Bytes.setInt(batch, checksumAt, checksum(batch, checksumAt));
    return batch;
  }

  /** Covers all of the batch but the four bytes at {@code checksumAt}. */
  private static int checksum(byte[] batch, int checksumAt) {
    CRC32C crc = new CRC32C();
    crc.update(batch, 0, checksumAt);
    crc.update(batch, checksumAt + Integer.BYTES, batch.length - checksumAt - Integer.BYTES);
    return (int) crc.getValue();
  }

  /**
   * The length of a batch's changes. {@code in} is after its header. It may be far beyond {@link
   * Log#MAX_PAYLOAD}, which limits only the packed batch.
   */
  static int changesLength(Input in) {
    int length = in.varint();
    if (length > (long) MOST_EXPANSION * in.remaining()) {
      throw new MalformedException("a batch is too long");
    }
    return length;
  }

  /** Throws MalformedException unless the batch is as its leader sealed it. */
  static void check(byte[] batch) {
    Input packed = new Input(batch);
    Header.read(packed);
    int checksumAt = packed.position();
    if (batch[0] < FIRST_WITH_CHECKSUM) {
      new ChangeIndex(0, 0).add(batch, 0, batch.length);
    } else if (packed.i32() != checksum(batch, checksumAt)) {
      throw new MalformedException("a batch fails its checksum");
    }
  }

  /** Gives a copy of each change that a batch makes to one table, in order. */
  static void forEachIn(byte[] batch, Table table, Consumer<ChangeIndex.Change> visitor) {
    Input packed = new Input(batch);
    Header.readOfBatch(packed);
    byte[] changes = new byte[changesLength(packed)];
    unpack(batch, packed, changes, 0, changes.length);
    for (Input in = new Input(changes); in.remaining() > 0; ) {
      int start = in.position();
      int operation = in.u8();
      if ((changes[skipChange(operation, in.varint(), in)] & 0xFF) == table.id()) {
        visitor.accept(ChangeIndex.Change.at(Arrays.copyOfRange(changes, start, in.position()), 0));
      }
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
