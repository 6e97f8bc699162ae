package dev.skald.core.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** The folder that holds the log. Calls may block, and come from several threads. */
public interface Disk {
  /** An open file. */
  interface File {
    /** Writes all that remains of a buffer from {@link Disk#allocate}. */
    void write(long offset, ByteBuffer bytes) throws IOException;

    /** Reads into the start of an array, and says how much: less only at the end of the file. */
    int read(long offset, byte[] into, int length) throws IOException;

    /**
     * The same, for a file that takes no more writes while it is open. What was read may be kept in
     * memory, for others that read the same part.
     */
    default int readFinished(long offset, byte[] into, int length) throws IOException {
      return read(offset, into, length);
    }

    /** Gives the bytes, or fewer at the end of the file. */
    default byte[] read(long offset, int length) throws IOException {
      byte[] bytes = new byte[length];
      int count = read(offset, bytes, length);
      return count == length ? bytes : Arrays.copyOf(bytes, count);
    }

    /** Makes earlier writes durable. After a failure they may be lost, whatever later calls say. */
    void sync() throws IOException;

    /** Whether reads may show what a failed sync has dropped, even to a later process. */
    boolean cached();

    /** Writes zeros up to {@code size}, so that later syncs have no metadata to save. */
    void fill(long size) throws IOException;

    long size() throws IOException;

    void close();
  }

  /** Writes start and end at multiples of this. It is at least 64, and part of the format. */
  int blockSize();

  List<String> list() throws IOException;

  /** Opens a file, and creates it if need be. */
  File open(String name) throws IOException;

  /** Renames a closed file, atomically and durably. */
  void rename(String from, String to) throws IOException;

  /** Deletes a closed file, durably. */
  void delete(String name) throws IOException;

  long freeBytes() throws IOException;

  ByteBuffer allocate(int capacity);
}
