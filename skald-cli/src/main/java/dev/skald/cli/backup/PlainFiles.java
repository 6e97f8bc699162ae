package dev.skald.cli.backup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** One shard's files in a backup folder, by their hashes, in a form that RocksDB can check. */
interface PlainFiles extends Closeable {
  /** Where the folder's copy can be read, if it has one. */
  Path file(String hash) throws IOException;

  /** Somewhere to write a file before it is {@linkplain #keep kept}. */
  Path draft() throws IOException;

  /** Takes the place of any file with that hash, which mends the backups that share it. */
  void keep(Path draft, String hash) throws IOException;

  @Override
  default void close() throws IOException {}
}
