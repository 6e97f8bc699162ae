package dev.skald.node.storage.folder;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells whether a path still leads to the same file. It is kept open, so that its key is fixed. */
final class PinnedFile implements Closeable {
  /** What the path leads to now. */
  enum Found {
    SAME,
    ANOTHER,
    /** There is no such file, or it can't be looked at. */
    NOTHING
  }

  private final Path path;
  private final FileChannel channel;
  private final @Nullable Object key;

  PinnedFile(Path path) throws IOException {
    this.path = path;
    channel = FileChannel.open(path);
    try {
      key = keyOf(path);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  static @Nullable Object keyOf(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  Found look() {
    try {
      return Objects.equals(key, keyOf(path)) ? Found.SAME : Found.ANOTHER;
    } catch (IOException e) {
      return Found.NOTHING;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
