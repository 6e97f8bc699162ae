package dev.skald.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.skald.node.backup.BackupStore;
import dev.skald.node.backup.Keeping;
import dev.skald.node.config.ConfigException;
import dev.skald.node.security.Secrets;
import dev.skald.node.storage.folder.Folders;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Backups in a folder of this machine. */
final class BackupFolder extends BackupStore {
  private static final int BUFFER_BYTES = 256 << 10;

  private final Path root;
  private final @Nullable FileChannel lock;

  private final @Nullable FolderKey key;

  private BackupFolder(Path root, @Nullable FileChannel lock, @Nullable FolderKey key) {
    this.key = key;
    this.root = root;
    this.lock = lock;
  }

  static BackupFolder forWriting(Path root) throws IOException {
    return forWriting(root, null);
  }

  /** Makes the folder if need be. Only one backup at a time may write to it. */
  static BackupFolder forWriting(Path root, @Nullable FolderKey key) throws IOException {
    Folders.createPrivate(root);
    FileChannel lock = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
    } catch (OverlappingFileLockException held) {
      lock.close();
      throw new IOException("Another backup is being written to " + root, held);
    }
    Folders.createPrivate(root.resolve(FILES));
    Folders.createPrivate(root.resolve(LISTS));
    Folders.sync(root);
    return new BackupFolder(root, lock, key);
  }

  /** Takes no lock, so the folder may be read-only. */
  static BackupFolder forReading(Path root, @Nullable FolderKey key) {
    return new BackupFolder(root, null, key);
  }

  /** The cluster that these are backups of. */
  Optional<String> cluster() throws IOException {
    return latestReadable().map(backup -> backup.origin().cluster());
  }

  /** One that is damaged must not stop the next. */
  private Optional<Contents> latestReadable() throws IOException {
    for (String name : names().reversed()) {
      try {
        return Optional.of(read(name));
      } catch (IOException damaged) {
        // An earlier one may tell.
      }
    }
    return Optional.empty();
  }

  Path root() {
    return root;
  }

  Path file(String name) {
    return root.resolve(pathOfFile(name));
  }

  /** Somewhere to write a file before it is {@linkplain #keep kept}. */
  Path draft() throws IOException {
    return Files.createTempFile(root.resolve(FILES), "draft-", "");
  }

  /** Takes the place of any file of that name, which mends the backups that share it. */
  void keep(Path draft, String name) throws IOException {
    Folders.sync(draft);
    Folders.move(draft, file(name));
  }

  /** Whether the latest backup that can be read is encrypted. */
  boolean wasEncrypted() throws IOException {
    return latestReadable().filter(FolderKey::isEncrypted).isPresent();
  }

  boolean encrypts() {
    return key != null;
  }

  /** The name that it gives to a file with that hash. */
  String nameOf(String hash) {
    return key == null ? hash : hash + key.ending();
  }

  /** With a key, plain copies lie under {@code scratch} meanwhile, and never in the folder. */
  PlainFiles plainFiles(Path scratch) throws IOException {
    return key != null
        ? new DecryptedFiles(this, scratch)
        : new PlainFiles() {
          @Override
          public Path file(String hash) {
            return BackupFolder.this.file(hash);
          }

          @Override
          public Path draft() throws IOException {
            return BackupFolder.this.draft();
          }

          @Override
          public void keep(Path draft, String hash) throws IOException {
            BackupFolder.this.keep(draft, hash);
          }
        };
  }

  /** Adds a file of this machine, unless an intact copy is there, and gives its name. */
  String add(Path source) throws IOException {
    String hash = hashOf(source);
    if (!isIntact(hash)) {
      copyIn(source, hash);
      if (!isIntact(hash)) {
        throw new IOException(source + " changed while it was copied");
      }
    }
    return nameOf(hash);
  }

  void copyIn(Path source, String hash) throws IOException {
    String name = nameOf(hash);
    Path draft = draft();
    try (OutputStream file = new BufferedOutputStream(Files.newOutputStream(draft), BUFFER_BYTES);
        OutputStream out = key == null ? file : key.cipher().encrypt(file, pathOfFile(name))) {
      Files.copy(source, out);
    }
    keep(draft, name);
  }

  private boolean isIntact(String hash) {
    try (InputStream in = openFile(nameOf(hash))) {
      return hashOf(in).equals(hash);
    } catch (IOException unreadable) {
      return false;
    }
  }

  /**
   * Deletes all but the latest {@code keep} backups, and every file that none of the rest needs.
   */
  void prune(int keep, Consumer<String> warn) throws IOException {
    Unneeded unneeded = unneeded(Keeping.latest(keep), Set.of(), warn);
    if (!unneeded.backups().isEmpty()) {
      unneeded = supersededBy(lastIntact().orElseThrow(), unneeded, warn);
    }
    remove(unneeded, name -> name.matches(FILE_NAME + "|draft-[0-9]+"));
  }

  /** Deletes the files that no list names, which failed runs and deleted backups have left. */
  void sweep() throws IOException {
    prune(Integer.MAX_VALUE, damaged -> {});
  }

  @Override
  protected List<String> list(String folder) throws IOException {
    if (lock == null && !Files.isDirectory(root.resolve(folder))) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(root.resolve(folder))) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  protected boolean isFile(String path) {
    return Files.isRegularFile(root.resolve(path));
  }

  @Override
  protected InputStream open(String path) throws IOException {
    Path file = root.resolve(path);
    if (!path.startsWith(FILES) || !FolderKey.isEncrypted(path)) {
      return Files.newInputStream(file);
    } else if (key == null || !path.endsWith(key.ending())) {
      throw new ConfigException(
          "That backup in "
              + root
              + " is encrypted. Give --key-file the key that it was taken with");
    }
    long size = Files.size(file);
    InputStream stored = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
    return key.cipher().decrypt(stored, size, path, file.toString());
  }

  @Override
  protected void writeList(String path, String json) throws IOException {
    Folders.sync(root.resolve(FILES));
    Folders.createPrivate(root.resolve(path).resolveSibling(".").normalize());
    Secrets.write(root.resolve(path), json);
  }

  @Override
  protected void delete(String path) throws IOException {
    Files.delete(root.resolve(path));
    if (path.startsWith(LISTS)) {
      Folders.sync(root.resolve(LISTS));
    }
  }

  @Override
  public String describe(String path) {
    return root.resolve(path).toString();
  }

  @Override
  public void close() throws IOException {
    if (lock != null) {
      lock.close();
    }
  }
}
