package dev.skald.node.storage.rocks;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes rows, in key order, to a file that RocksDB can take in whole. */
public final class TableWriter implements AutoCloseable {
  /** Native memory through which keys and values pass, kept from one file to the next. */
  public static final class Buffers {
    private final ByteBuffer key = ByteBuffer.allocateDirect(4 << 10);
    private final ByteBuffer value = ByteBuffer.allocateDirect(128 << 10);
  }

  final Path path;
  private final SstFileWriter writer;
  private final Buffers buffers;

  TableWriter(Path path, EnvOptions env, Options options, Buffers buffers) throws RocksDBException {
    this.path = path;
    this.buffers = buffers;
    writer = new SstFileWriter(env, options);
    try {
      writer.open(path.toString());
    } catch (RocksDBException e) {
      writer.close();
      throw e;
    }
  }

  /** A value of length -1 deletes. */
  void write(byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength)
      throws RocksDBException {
    if (valueLength < 0) {
      delete(Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength));
    } else {
      put(bytes, keyAt, keyLength, bytes, valueAt, valueLength);
    }
  }

  void put(byte[] key, byte[] value, int valueAt, int valueLength) throws RocksDBException {
    put(key, 0, key.length, value, valueAt, valueLength);
  }

  private void put(byte[] key, int keyAt, int keyLength, byte[] value, int valueAt, int valueLength)
      throws RocksDBException {
    if (keyLength <= buffers.key.capacity() && valueLength <= buffers.value.capacity()) {
      writer.put(
          buffers.key.clear().put(key, keyAt, keyLength).flip(),
          buffers.value.clear().put(value, valueAt, valueLength).flip());
    } else {
      put(
          Arrays.copyOfRange(key, keyAt, keyAt + keyLength),
          Arrays.copyOfRange(value, valueAt, valueAt + valueLength));
    }
  }

  void put(byte[] key, byte[] value) throws RocksDBException {
    writer.put(key, value);
  }

  void delete(byte[] key) throws RocksDBException {
    writer.delete(key);
  }

  /** Completes and syncs the file. */
  void finish() throws RocksDBException {
    writer.finish();
  }

  /** RocksDB drops a file it has built from the page cache, and a loop must not wait for it. */
  void warm(RocksSettings settings) throws IOException {
    if (!settings.limits.directReads()) {
      try (FileChannel channel = FileChannel.open(path)) {
        while (channel.read(buffers.value.clear()) >= 0) {
          // Reading is all that it takes.
        }
      }
    }
  }

  @Override
  public void close() {
    writer.close();
  }
}
