package dev.skald.core.state;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** Bytes as their length, and then one block of LZ4 that runs to the end of what holds it. */
public final class Lz4 {
  /** LZ4 needs at least a byte for this many. */
  private static final int MOST_EXPANSION = 255;

  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private Lz4() {}

  public static void pack(Output plain, Output into) {
    int start = into.varint(plain.size()).size();
    int room = COMPRESSOR.maxCompressedLength(plain.size());
    byte[] buffer = into.reserve(room).array();
    into.resize(start + COMPRESSOR.compress(plain.array(), 0, plain.size(), buffer, start, room));
  }

  /** Replaces what {@code into} holds. */
  public static Output unpack(Input in, Output into) {
    int length = in.varint();
    if (length > (long) MOST_EXPANSION * in.remaining()) {
      throw new MalformedException("a compressed block is too long");
    }
    byte[] plain = into.clear().reserve(length).resize(length).array();
    try {
      if (DECOMPRESSOR.decompress(in.array(), in.position(), in.remaining(), plain, 0, length)
          != length) {
        throw new MalformedException("a compressed block is shorter than it says");
      }
    } catch (LZ4Exception garbled) {
      throw new MalformedException("a block can't be decompressed: " + garbled.getMessage());
    }
    return into;
  }
}
