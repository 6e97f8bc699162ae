package dev.skald.node.storage;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.rocks.Database;
import dev.skald.node.storage.rocks.ManifestCheck;
import dev.skald.node.storage.rocks.RocksLibrary;
import dev.skald.node.storage.rocks.RocksSettings;
import dev.skald.node.storage.rocks.StorageLimits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.rocksdb.RocksDBException;

/** Checks copies of stores' files, outside any node. Any thread may use it. */
public final class StoreCheck implements AutoCloseable {
  private static final StorageLimits SMALL =
      new StorageLimits(0, 20, 0, Duration.ofDays(1), Duration.ofDays(1), false);

  private final Path scratch;
  private final RocksSettings settings;

  /** RocksDB's code is loaded from {@code writable}, or else from the system's temporary folder. */
  public StoreCheck(Path writable) throws IOException {
    RocksLibrary.load(writable);
    scratch = Files.createTempDirectory("skald-check");
    settings = new RocksSettings(SMALL);
  }

  /** Reads the whole of a table, and throws unless every block matches its checksum. */
  public void verifyTable(Path table) throws IOException {
    try {
      settings.verify(table);
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** A row's value in a table, which is copied to a temporary file meanwhile. */
  public Optional<byte[]> find(InputStream table, byte[] key) throws IOException {
    Path folder = Files.createTempDirectory(scratch, "table");
    try {
      Path copy = folder.resolve("copy.sst");
      Files.copy(table, copy);
      return settings.find(copy, key);
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      Folders.deleteScratch(folder);
    }
  }

  /** Throws unless {@code files}, which hold {@code parts}, open as a store that lacks nothing. */
  public void verifyStore(List<Store.Part> parts, List<Path> files) throws IOException {
    Path folder = Files.createTempDirectory(scratch, "store");
    try {
      for (int i = 0; i < parts.size(); i++) {
        String name = parts.get(i).name();
        if (!SnapshotImport.isPartName(name)) {
          throw new IOException("a part has a name that no store uses");
        }
        Files.createSymbolicLink(folder.resolve(name), files.get(i).toAbsolutePath());
      }
      ManifestCheck.requireComplete(folder);
      Database.inspect(folder, settings, Position.NONE).close();
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      Folders.deleteScratch(folder);
    }
  }

  @Override
  public void close() {
    settings.close();
    Folders.deleteScratch(scratch);
  }
}
