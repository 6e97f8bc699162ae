package dev.skald.node.storage;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.rocks.Database;
import dev.skald.node.storage.rocks.ManifestCheck;
import dev.skald.node.storage.rocks.RocksSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;

/** A peer's snapshot, gathered in a temporary folder. Only the store's thread uses it. */
final class SnapshotImport {
  private static final Pattern PART_NAME =
      Pattern.compile("[0-9]{1,20}\\.sst|MANIFEST-[0-9]{1,20}|CURRENT");

  /** Syncing as it goes keeps the log's syncs from queueing behind one huge flush. */
  private static final int SYNC_BYTES = 4 << 20;

  final Path folder;
  private final List<Store.Part> parts;
  private final long[] received;
  private boolean over;

  SnapshotImport(Path folder, List<Store.Part> parts) {
    this.folder = folder;
    this.parts = List.copyOf(parts);
    this.received = new long[parts.size()];
  }

  static boolean isPartName(String name) {
    return PART_NAME.matcher(name).matches();
  }

  void append(int part, byte[] bytes) throws IOException {
    require(!over, "it has already ended");
    require(part >= 0 && part < parts.size(), "it has no such part");
    long before = received[part];
    received[part] += bytes.length;
    require(received[part] <= parts.get(part).size(), "a part is longer than announced");
    if (!Folders.exists(folder)) {
      Files.createDirectory(folder); // Never those above it, which may have been renamed.
    }
    Files.write(pathOf(parts.get(part)), bytes, CREATE, APPEND);
    if (before / SYNC_BYTES != received[part] / SYNC_BYTES) {
      Folders.sync(pathOf(parts.get(part)));
    }
  }

  /** Makes the files durable, and checks every block of them. Gives their position. */
  Position verify(RocksSettings settings) throws IOException, RocksDBException {
    require(!over, "it has already ended");
    for (Store.Part part : parts) {
      require(Files.size(pathOf(part)) == part.size(), "a part is incomplete");
      Folders.sync(pathOf(part));
      if (part.name().endsWith(".sst")) {
        settings.verify(pathOf(part));
      }
    }
    Folders.sync(folder);
    ManifestCheck.requireComplete(folder);
    try (Database database = Database.inspect(folder, settings, Position.NONE)) {
      return database.position();
    }
  }

  /** Deletes whatever has not been installed. */
  void end() {
    over = true;
    Folders.deleteScratch(folder);
  }

  private Path pathOf(Store.Part part) throws IOException {
    require(isPartName(part.name()), "a part has a name that no store uses");
    return folder.resolve(part.name());
  }

  private static void require(boolean condition, String otherwise) throws IOException {
    if (!condition) {
      throw new IOException(otherwise);
    }
  }
}
