package dev.skald.node.outbound;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds the ends of one loop's answers that don't fit in memory. They share one file, in blocks, so
 * that they take one descriptor. It is unlinked as it is opened, and closed whenever it is unused.
 */
final class SpillFile {
  private static final int BLOCK = 64 << 10;

  private final Path folder;
  private final long limit;
  private final BitSet used = new BitSet();
  private @Nullable FileChannel file;

  SpillFile(Path folder, long limit) {
    this.folder = folder;
    this.limit = limit;
  }

  Tail newTail() {
    return new Tail();
  }

  private FileChannel open() throws IOException {
    if (file == null) {
      Path path = Files.createTempFile(folder, "answers", null);
      file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    }
    return file;
  }

  private int takeBlock() throws IOException {
    int block = used.nextClearBit(0);
    if (block >= limit / BLOCK) {
      throw new IOException("its answer was dropped, since too many large ones came at once");
    }
    used.set(block);
    return block;
  }

  private void closeIfUnused() {
    if (file != null && used.isEmpty()) {
      try {
        file.close();
      } catch (IOException harmless) {
        // Nothing in it is needed, and the descriptor is freed all the same.
      }
      file = null;
    }
  }

  /** The end of one answer. */
  final class Tail implements AutoCloseable {
    private final List<Integer> blocks = new ArrayList<>();
    private int size;

    int size() {
      return size;
    }

    /** Consumes all the bytes. */
    void append(ByteBuf bytes) throws IOException {
      while (bytes.isReadable()) {
        if (size == blocks.size() * BLOCK) {
          blocks.add(takeBlock());
        }
        int length = Math.min(bytes.readableBytes(), BLOCK - size % BLOCK);
        size += bytes.readBytes(open(), positionOf(size), length);
      }
    }

    /** Gives {@code start} with this after it. */
    byte[] readAfter(byte[] start) throws IOException {
      byte[] whole = Arrays.copyOf(start, start.length + size);
      for (int at = 0; at < size; ) {
        int length = Math.min(size - at, BLOCK - at % BLOCK);
        int read = open().read(ByteBuffer.wrap(whole, start.length + at, length), positionOf(at));
        if (read < 0) {
          throw new EOFException("part of its answer was lost from the disk");
        }
        at += read;
      }
      return whole;
    }

    private long positionOf(int offset) {
      return (long) blocks.get(offset / BLOCK) * BLOCK + offset % BLOCK;
    }

    @Override
    public void close() {
      blocks.forEach(used::clear);
      blocks.clear();
      closeIfUnused();
    }
  }
}
