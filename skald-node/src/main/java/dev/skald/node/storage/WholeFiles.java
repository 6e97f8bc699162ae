package dev.skald.node.storage;

import dev.skald.node.storage.folder.DataFolder;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.folder.Reserve;
import dev.skald.node.storage.folder.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and replaces a node's small files, such as its map. It has its own thread, since a move
 * waits for it.
 */
final class WholeFiles {
  private static final Logger LOG = LoggerFactory.getLogger(WholeFiles.class);
  private static final long RETRY_MILLIS = 500;

  private final DataFolder folder;
  private final StorageThreads threads;
  private final Reserve reserve;
  private final Executor writer;

  WholeFiles(DataFolder folder, StorageThreads threads, Reserve reserve) {
    this.reserve = reserve;
    this.folder = folder;
    this.threads = threads;
    writer = threads.pool("map", 1);
  }

  byte @Nullable [] load(Path path) {
    try {
      return folder.has(path) ? Files.readAllBytes(path) : null;
    } catch (IOException e) {
      // Taking it for absent would have the node forget the moves and splits that it has acted on.
      throw new StorageException(
          "%s can't be read (%s). If that lasts and the node has peers, empty its data folder."
              .formatted(path, e),
          e);
    }
  }

  void save(Path path, byte[] bytes, Runnable done) {
    writer.execute(
        () -> {
          for (boolean first = true; !write(path, bytes, first); first = false) {
            if (!threads.pause(RETRY_MILLIS)) {
              return;
            }
          }
          done.run();
        });
  }

  /** For a file that may safely stay until the next start. */
  void delete(Path path) {
    writer.execute(
        () -> {
          try {
            if (folder.has(path)) {
              Files.delete(path);
              Folders.sync(path.resolveSibling("."));
            }
          } catch (IOException e) {
            LOG.warn("{} can't be deleted: {}", path, e.toString());
          }
        });
  }

  private static void replace(Path path, byte[] bytes) throws IOException {
    Path draft = path.resolveSibling(path.getFileName() + ".new");
    Files.write(draft, bytes);
    Folders.sync(draft);
    Folders.move(draft, path);
  }

  private boolean write(Path path, byte[] bytes, boolean first) {
    try {
      if (!first && reserve.diskIsFull()) {
        reserve.lend(() -> replace(path, bytes));
      } else {
        replace(path, bytes);
      }
      return true;
    } catch (IOException | RocksDBException e) {
      if (first) {
        LOG.error("{} can't be written, and is tried again: {}", path, e.toString());
      }
      return false;
    }
  }
}
