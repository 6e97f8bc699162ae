package dev.skald.node.storage.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a file which is being written still has its name.
 *
 * <p>It looks at the folder, and at the file only if that has changed. Once a file's times have
 * been read, Linux 6.13 and later give its next write a new time, and the sync may then have to
 * write the inode too. See journal/light-load.md.
 */
final class NamedFile {
  /** Which file a path leads to, and when that last changed. No program can set this time. */
  private record Stamp(@Nullable Object key, FileTime changed) {}

  private final Path path;
  private final Path folder;
  private final @Nullable Object key;

  /** The folder as it was when the file was last seen in it, if any change would show. */
  private @Nullable Stamp seenIn;

  NamedFile(Path path) throws IOException {
    this.path = path;
    folder = path.resolveSibling(".");
    key = stampOf(path).key;
  }

  /** Throws if the path leads to another file, or to none. */
  void check() throws IOException {
    Stamp ofFolder = stampOf(folder);
    if (ofFolder.equals(seenIn)) {
      return;
    }
    Stamp ofFile = stampOf(path);
    if (!Objects.equals(key, ofFile.key)) {
      throw new IOException(path + " has been replaced");
    }
    // Until the file system's clock has moved on, the folder could change and keep its time.
    seenIn = ofFile.changed.compareTo(ofFolder.changed) > 0 ? ofFolder : null;
  }

  private Stamp stampOf(Path file) throws IOException {
    try {
      Map<String, Object> found = Files.readAttributes(file, "unix:fileKey,ctime");
      return new Stamp(found.get("fileKey"), (FileTime) Objects.requireNonNull(found.get("ctime")));
    } catch (NoSuchFileException e) {
      throw new IOException(path + " has been deleted", e);
    }
  }
}
