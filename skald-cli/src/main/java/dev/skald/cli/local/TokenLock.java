package dev.skald.cli.local;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * Lets one command at a time change or copy a cluster's token files. It is not the lock of {@link
 * LocalCluster}, since a revocation must not wait for an upgrade.
 */
final class TokenLock {
  /** Work on the token files. */
  interface Work {
    void run() throws IOException;
  }

  private TokenLock() {}

  static void holding(Path folder, Work work) throws IOException {
    Path file = Path.of(ClusterFile.read(folder).dir(), "tokens.lock");
    try {
      // It is empty, and a command that is run as root must not keep later ones out.
      Files.setPosixFilePermissions(
          Files.createFile(file), PosixFilePermissions.fromString("rw-rw-rw-"));
    } catch (FileAlreadyExistsException madeEarlier) {
      // It is never deleted, or two commands could lock different files.
    }
    try (FileChannel lock = FileChannel.open(file, WRITE)) {
      lock.lock();
      work.run();
    }
  }
}
