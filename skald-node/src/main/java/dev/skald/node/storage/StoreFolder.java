package dev.skald.node.storage;

import dev.skald.node.storage.folder.DataFolder;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.rocks.Database;
import dev.skald.node.storage.rocks.RocksSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where one replica's store lives, and how its contents are replaced atomically. */
final class StoreFolder {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFolder.class);
  private static final AtomicLong SCRATCH_NAMES = new AtomicLong();

  /** Ends the name of a whole copy of a store, in the scratch folder. */
  static final String SNAPSHOT = "-snapshot";

  final Path path;
  private final Path scratch;
  private final String name;
  private final DataFolder data;

  /** Whether any contents in place are an empty store of {@link #makeEmpty}'s. */
  private boolean madeEmpty;

  StoreFolder(DataFolder data, int shard) {
    this.data = data;
    name = Integer.toUnsignedString(shard);
    path = data.stores().resolve(name);
    scratch = data.scratch();
  }

  /** While the data folder has been renamed or unmounted, what is at its path proves nothing. */
  boolean isInPlace() {
    return data.isInPlace();
  }

  /** A path for temporary work, on the same file system. */
  Path newScratchPath() {
    try {
      if (Files.exists(path.resolveSibling("."))) {
        Folders.createPrivate(scratch); // Someone may have deleted it to make room.
      }
    } catch (IOException e) {
      LOG.debug("{} can't be made again", scratch, e); // Using the path will say why.
    }
    return scratch.resolve(name + "-" + SCRATCH_NAMES.incrementAndGet());
  }

  /** The same for a whole copy of a store, which may stay for long. */
  Path newSnapshotPath() {
    return Path.of(newScratchPath() + SNAPSHOT);
  }

  /** Commits to a complete, synced folder as the next contents. A crash can't undo this. */
  void stage(Path contents) throws IOException {
    Folders.move(contents, next());
  }

  /**
   * Puts an empty store in place. Contents that have turned up there are set aside. It is never
   * staged, since one that a failure left there would be taken for the next snapshot.
   */
  void makeEmpty(RocksSettings settings) throws IOException, RocksDBException {
    Path empty = newScratchPath();
    try {
      new Database(empty, settings, Database.Mode.CREATE).close();
      if (madeEmpty) {
        delete();
      } else {
        setAside();
      }
      madeEmpty = true;
      Folders.move(empty, path);
    } finally {
      Folders.deleteScratch(empty);
    }
  }

  boolean hasRoom() {
    return scratch.toFile().getUsableSpace() > (4 << 20);
  }

  boolean isStaged() throws IOException {
    return data.has(next());
  }

  /** Whether there are no contents, in place or staged. */
  boolean isVacant() throws IOException {
    return !isStaged() && !data.has(path);
  }

  /** Puts staged contents in place of a closed store's, which it moves to {@code old}. */
  void switchToStaged(Path old) throws IOException {
    if (data.has(path)) {
      Folders.move(path, old);
    }
    Folders.move(next(), path);
  }

  /** Makes a switch durable, whose own sync may have failed. */
  void sync() throws IOException {
    Folders.sync(path.resolveSibling("."));
  }

  /** Moves a closed store out of the way, in place of any set aside before. */
  void setAside() throws IOException {
    madeEmpty = false;
    Path aside = path.resolveSibling(name + ".damaged");
    for (Path contents : List.of(path, next())) {
      if (data.has(contents)) {
        Folders.delete(aside);
        Folders.move(contents, aside);
      }
    }
  }

  /** Deletes a closed store. A crash leaves all of it or none. */
  void delete() throws IOException {
    for (Path contents : List.of(next(), path)) {
      if (data.has(contents)) {
        Path doomed = newScratchPath();
        Folders.move(contents, doomed);
        Folders.delete(doomed);
      }
    }
  }

  private Path next() {
    return path.resolveSibling(name + ".next");
  }
}
