package dev.skald.node.security;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;

/** Makes secrets, and keeps their files private. */
public final class Secrets {
  private Secrets() {}

  public static String randomHex(int bytes) {
    byte[] random = new byte[bytes];
    new SecureRandom().nextBytes(random);
    return HexFormat.of().formatHex(random);
  }

  /**
   * Writes a file atomically and durably. A new one can be read only by its owner. One that exists
   * keeps its owner, its group and their permissions, and a symbolic link stays one.
   */
  public static void write(Path file, String text) throws IOException {
    boolean replacing = Files.exists(file);
    Path target = replacing ? file.toRealPath() : file.toAbsolutePath();
    Path fresh = Files.createTempFile(target.getParent(), "new", null);
    try {
      Files.writeString(fresh, text, WRITE);
      if (replacing) {
        giveAccess(fresh, Files.readAttributes(target, PosixFileAttributes.class));
      }
      Folders.sync(fresh);
      Folders.move(fresh, target);
    } finally {
      Files.deleteIfExists(fresh);
    }
  }

  /** As {@link #write}, but of several processes that make the file at once, only one does. */
  public static void writeIfAbsent(Path file, String text) throws IOException {
    Path fresh = Files.createTempFile(file.toAbsolutePath().getParent(), "new", null);
    try {
      write(fresh, text);
      Files.createLink(file, fresh);
    } catch (FileAlreadyExistsException madeMeanwhile) {
      // That one counts.
    } finally {
      Files.delete(fresh);
    }
    Folders.sync(fresh.resolveSibling("."));
  }

  private static void giveAccess(Path file, PosixFileAttributes like) throws IOException {
    Set<PosixFilePermission> permissions = new HashSet<>(like.permissions());
    permissions.removeAll(PosixFilePermissions.fromString("------rwx"));
    PosixFileAttributeView view = Files.getFileAttributeView(file, PosixFileAttributeView.class);
    view.setGroup(like.group());
    view.setPermissions(permissions);
    view.setOwner(like.owner());
  }
}
