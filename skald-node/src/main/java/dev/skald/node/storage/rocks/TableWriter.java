package dev.skald.node.storage.rocks;

import java.nio.ByteBuffer;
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

    /** For any use while no row is being written. */
    public ByteBuffer scratch() {
      return value;
    }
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
    } else if (keyLength <= buffers.key.capacity() && valueLength <= buffers.value.capacity()) {
      writer.put(
          buffers.key.clear().put(bytes, keyAt, keyLength).flip(),
          buffers.value.clear().put(bytes, valueAt, valueLength).flip());
    } else {
      put(
          Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength),
          Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength));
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

  @Override
  public void close() {
    writer.close();
  }
}
