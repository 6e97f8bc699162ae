package dev.skald.cli.backup;

import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps the plain forms of an encrypted folder's files somewhere else, until it is closed. */
final class DecryptedFiles implements PlainFiles {
  private final BackupFolder folder;
  private final Path scratch;

  DecryptedFiles(BackupFolder folder, Path scratch) throws IOException {
    this.folder = folder;
    Folders.createPrivate(scratch);
    this.scratch = Files.createTempDirectory(scratch, "shard");
  }

  @Override
  public Path file(String hash) throws IOException {
    Path plain = scratch.resolve(hash);
    String name = folder.nameOf(hash);
    if (!Folders.exists(plain) && Folders.exists(folder.file(name))) {
      try (InputStream in = folder.openFile(name)) {
        Files.copy(in, plain);
      }
    }
    return plain;
  }

  @Override
  public Path draft() throws IOException {
    return Files.createTempFile(scratch, "draft-", "");
  }

  @Override
  public void keep(Path draft, String hash) throws IOException {
    folder.copyIn(draft, hash);
    Folders.move(draft, scratch.resolve(hash));
  }

  @Override
  public void close() throws IOException {
    Folders.delete(scratch);
  }
}
