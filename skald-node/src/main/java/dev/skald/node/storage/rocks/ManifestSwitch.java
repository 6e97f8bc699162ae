package dev.skald.node.storage.rocks;

import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Undoes a change of manifest that failed half way. Any writer may begin a new manifest, if the old
 * one is large or has met an error. If the folder's sync then fails, RocksDB goes on with the old
 * one and deletes the writer's tables, though {@code CURRENT} already names the new one. It deletes
 * the old manifest only after a change that has succeeded.
 */
public final class ManifestSwitch {
  private static final Logger LOG = LoggerFactory.getLogger(ManifestSwitch.class);
  private static final String PREFIX = "MANIFEST-";

  private ManifestSwitch() {}

  /**
   * Leaves a closed database as it is, unless it lacks a table and an earlier manifest does not.
   */
  public static void undoIfFailed(Path folder, RocksSettings settings)
      throws IOException, RocksDBException {
    String current = String.valueOf(ManifestCheck.in(folder).getFileName());
    List<String> earlier =
        Folders.names(folder).stream()
            .filter(name -> numberOf(name) >= 0 && numberOf(name) < numberOf(current))
            .sorted(Comparator.comparingLong(ManifestSwitch::numberOf).reversed())
            .toList();
    if (earlier.isEmpty() || Ingestion.isWhole(folder, settings)) {
      return;
    }
    for (String manifest : earlier) {
      makeCurrent(folder, manifest);
      Ingestion.withdrawIfFailed(folder, settings);
      if (Ingestion.isWhole(folder, settings)) {
        LOG.warn("{} goes back to {}, since the change to {} failed", folder, manifest, current);
        return;
      }
    }
    makeCurrent(folder, current);
  }

  /** -1 for any other file. */
  private static long numberOf(String name) {
    return name.matches(PREFIX + "[0-9]{1,18}")
        ? Long.parseLong(name.substring(PREFIX.length()))
        : -1;
  }

  private static void makeCurrent(Path folder, String manifest) throws IOException {
    Path draft = Files.writeString(folder.resolve("CURRENT.new"), manifest + "\n");
    Folders.sync(draft);
    Folders.move(draft, folder.resolve("CURRENT"));
  }
}
