package dev.skald.node.storage.folder;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.rocksdb.RocksDBException;
import org.slf4j.LoggerFactory;

/**
 * A file that holds some of the disk back. RocksDB must write to its manifest in order to delete a
 * table, so without it a full disk could not be freed of what has expired. Nor could it be freed of
 * a replica that has moved, since the node must first save its map.
 */
public final class Reserve {
  /** Work that frees room, and needs a little first. */
  public interface Work {
    void run() throws IOException, RocksDBException;
  }

  private static final long MOST_BYTES = 32 << 20;

  /** Twice the largest segment of the log. */
  private static final long LEAST_ROOM = 64 << 20;

  private static final int CHUNK = 64 << 10;

  private final Path file;
  private final Path folder;
  private volatile boolean lent;

  public Reserve(Path file) {
    this.file = file;
    folder = file.resolveSibling(".");
  }

  /** Makes the file whole, if the disk can spare that. */
  public synchronized void topUp() {
    if (folder.toFile().getUsableSpace() > 2 * (size() - file.toFile().length())) {
      fill();
    }
  }

  /** Whether the disk has next to no room besides the file's. */
  public boolean diskIsFull() {
    return folder.toFile().getUsableSpace() <= LEAST_ROOM;
  }

  /** Runs the work with the file's room, and then takes that back. */
  public synchronized void lend(Work work) throws IOException, RocksDBException {
    lent = true;
    try {
      Files.deleteIfExists(file);
      Folders.sync(folder); // Some file systems reuse the blocks only once that is durable.
      work.run();
    } finally {
      fill();
      lent = false;
    }
  }

  /** Throws while the room is lent, so that others who are waiting for room don't take it. */
  public void requireNotLent() throws IOException {
    if (lent) {
      throw new IOException("No space left on device");
    }
  }

  private long size() {
    return Math.min(MOST_BYTES, folder.toFile().getTotalSpace() / 16);
  }

  private void fill() {
    // Zeros would take no room on a file system that compresses.
    byte[] noise = new byte[CHUNK];
    new SplittableRandom().nextBytes(noise);
    try (FileChannel channel = FileChannel.open(file, CREATE, APPEND)) {
      for (long missing = size() - channel.size(); missing > 0; ) {
        missing -= channel.write(ByteBuffer.wrap(noise, 0, (int) Math.min(CHUNK, missing)));
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(Reserve.class).debug("{} stays short for now", file, e);
    }
  }
}
