package dev.skald.node.storage.rocks;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.skald.core.port.Position;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds tables to a database so that a failure can't damage it. If the manifest's sync fails,
 * RocksDB deletes the tables, though the record that names them may stay. So an empty file marks
 * where the manifest ended, until the ingestion has succeeded.
 */
public final class Ingestion {
  private static final Logger LOG = LoggerFactory.getLogger(Ingestion.class);

  /** The manifest's name and length follow. */
  private static final String MARK = "INGESTING-";

  private Ingestion() {}

  /** Takes the families in order. Each is atomic by itself. */
  public static void run(Database database, Map<Family, List<Path>> tables, RocksSettings settings)
      throws IOException, RocksDBException {
    Path folder = Path.of(database.rocks.getName());
    Path mark = mark(folder); // RocksDB syncs the folder before it names the tables.
    boolean afterFailure = database.ingesting;
    database.ingesting = true;
    database.noteChange();
    for (Map.Entry<Family, List<Path>> family : tables.entrySet()) {
      List<String> names = family.getValue().stream().map(Path::toString).toList();
      try {
        database.rocks.ingestExternalFile(family.getKey().handle, names, settings.ingestion);
      } finally {
        database.noteFilesOf(family.getKey());
      }
    }
    // Listing the folder takes long, since it may hold a day's journal files.
    if (afterFailure) {
      clearMarks(folder);
    } else {
      Files.delete(mark);
    }
    database.ingesting = false;
  }

  /** Deletes the marks of earlier failures, which an open database has got over. */
  public static void clearMarks(Path folder) throws IOException {
    for (String mark : marks(folder, "")) {
      Files.delete(folder.resolve(mark));
    }
  }

  public static Path mark(Path folder) throws IOException {
    Path manifest = ManifestCheck.in(folder);
    String name = MARK + manifest.getFileName() + "-" + Files.size(manifest);
    return Files.write(folder.resolve(name), new byte[0]);
  }

  /**
   * If a closed database lacks a table only because an ingestion failed, cuts that from its
   * manifest. Nothing was trimmed from the log for it. Any other database is left as it is.
   */
  public static void withdrawIfFailed(Path folder, RocksSettings settings)
      throws IOException, RocksDBException {
    Path manifest = ManifestCheck.in(folder);
    if (marks(folder, "").isEmpty() || isWhole(folder, settings)) {
      return;
    }
    byte[] whole = Files.readAllBytes(manifest);
    List<Integer> ends = ManifestCheck.recordEnds(whole);
    // If RocksDB has begun another manifest since the mark, only its last record is in doubt.
    long marked =
        marks(folder, manifest.getFileName() + "-").stream()
            .mapToLong(name -> Long.parseLong(name.substring(name.lastIndexOf('-') + 1)))
            .min()
            .orElse(ends.size() < 2 ? whole.length : ends.get(ends.size() - 2));
    boolean cured = false;
    try {
      cured = cutUntilItOpens(manifest, ends, marked, settings);
    } finally {
      if (!cured) {
        int kept = (int) Files.size(manifest);
        Files.write(manifest, Arrays.copyOfRange(whole, kept, whole.length), APPEND, SYNC);
      }
    }
  }

  /** A compaction may have succeeded since the mark, so it cuts no more than it must. */
  private static boolean cutUntilItOpens(
      Path manifest, List<Integer> recordEnds, long marked, RocksSettings settings)
      throws IOException, RocksDBException {
    Path folder = manifest.resolveSibling(".");
    for (int end : recordEnds.reversed()) {
      if (end >= marked) {
        try (FileChannel channel = FileChannel.open(manifest, WRITE)) {
          channel.truncate(end);
        }
        if (isWhole(folder, settings)) {
          LOG.warn("{} named the table of a failed checkpoint, which is withdrawn", manifest);
          return true;
        }
      }
    }
    return false;
  }

  static boolean isWhole(Path folder, RocksSettings settings) throws IOException, RocksDBException {
    try {
      Database.inspect(folder, settings, Position.NONE).close();
      return true;
    } catch (IOException | RocksDBException e) {
      if (Database.isDamage(e)) {
        return false;
      }
      throw e;
    }
  }

  private static List<String> marks(Path folder, String prefix) throws IOException {
    return Folders.names(folder).stream()
        .filter(name -> name.matches(MARK + "MANIFEST-[0-9]+-[0-9]{1,18}"))
        .filter(name -> name.startsWith(MARK + prefix))
        .toList();
  }
}
