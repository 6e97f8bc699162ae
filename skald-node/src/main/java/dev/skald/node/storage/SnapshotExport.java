package dev.skald.node.storage;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.rocks.Database;
import dev.skald.node.storage.rocks.ManifestCheck;
import dev.skald.node.storage.rocks.RocksSettings;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.RocksDBException;

/** Hard links to a store's files. Each table is verified before its start is given out. */
final class SnapshotExport implements Store.Export {
  /**
   * What an export needs from its store.
   *
   * @param failed hears why a read gave nothing
   */
  record Source(
      RocksSettings settings, Executor reader, Executor loop, Consumer<Exception> failed) {}

  private final Source source;
  private final Path folder;
  private final Position position;
  private final List<Store.Part> parts = new ArrayList<>();
  private final BitSet verified = new BitSet();
  private boolean closed;

  SnapshotExport(Database database, Path folder, Source source)
      throws RocksDBException, IOException {
    this.source = source;
    this.folder = folder;
    position = database.position();
    try (Checkpoint checkpoint = Checkpoint.create(database.rocks)) {
      checkpoint.createCheckpoint(folder.toString());
    }
    for (String name : Folders.names(folder)) {
      if (SnapshotImport.isPartName(name)) {
        parts.add(new Store.Part(name, Files.size(folder.resolve(name))));
      }
    }
  }

  /** RocksDB copies the manifest without reading it, so it may not describe these files. */
  void requireWhole() throws IOException, RocksDBException {
    ManifestCheck.requireComplete(folder);
    Database.inspect(folder, source.settings(), position).close();
  }

  /** A whole database, which RocksDB has synced. */
  Path folder() {
    return folder;
  }

  @Override
  public Position position() {
    return position;
  }

  @Override
  public List<Store.Part> parts() {
    return List.copyOf(parts);
  }

  @Override
  public void read(int part, long offset, int length, Consumer<byte @Nullable []> done) {
    source
        .reader()
        .execute(
            () -> {
              byte[] bytes = tryRead(part, offset, length);
              source.loop().execute(() -> done.accept(bytes));
            });
  }

  @Override
  public void close() {
    source
        .reader()
        .execute(
            () -> {
              closed = true;
              Folders.deleteScratch(folder);
            });
  }

  private byte @Nullable [] tryRead(int number, long offset, int length) {
    if (closed || number < 0 || number >= parts.size() || offset < 0 || length < 0) {
      return null;
    }
    Store.Part part = parts.get(number);
    if (offset > part.size()) {
      return null;
    }
    Path path = folder.resolve(part.name());
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      if (offset == 0 && part.name().endsWith(".sst") && !verified.get(number)) {
        source.settings().verify(path);
        verified.set(number);
      }
      byte[] bytes = new byte[(int) Math.min(length, part.size() - offset)];
      file.seek(offset);
      file.readFully(bytes);
      return bytes;
    } catch (IOException | RocksDBException e) {
      source.failed().accept(e);
      return null;
    }
  }
}
