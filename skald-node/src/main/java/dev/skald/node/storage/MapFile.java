package dev.skald.node.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file with a node's copy of the map. It has its own thread, since a move waits for it. */
final class MapFile {
  private static final Logger LOG = LoggerFactory.getLogger(MapFile.class);
  private static final long RETRY_MILLIS = 500;

  private final DataFolder folder;
  private final Path path;
  private final StorageThreads threads;
  private final Executor writer;

  MapFile(DataFolder folder, StorageThreads threads) {
    this.folder = folder;
    path = folder.map();
    this.threads = threads;
    writer = threads.pool("map", 1);
  }

  byte @Nullable [] load() {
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

  void save(byte[] bytes, Runnable done) {
    writer.execute(
        () -> {
          for (boolean first = true; !write(bytes, first); first = false) {
            if (!threads.pause(RETRY_MILLIS)) {
              return;
            }
          }
          done.run();
        });
  }

  private boolean write(byte[] bytes, boolean report) {
    Path draft = path.resolveSibling(path.getFileName() + ".new");
    try {
      Files.write(draft, bytes);
      Folders.sync(draft);
      Folders.move(draft, path);
      return true;
    } catch (IOException e) {
      if (report) {
        LOG.error("{} can't be written, so moves wait: {}", path, e.toString());
      }
      return false;
    }
  }
}
