package dev.skald.node.storage;

import dev.skald.node.storage.folder.DataFolder;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The rows in a data folder that erasure does not reach: snapshots, backups' cuts, stores that are
 * not open, and whatever has been set aside. It goes by what is in the folder, so that a copy
 * counts even if its owner has forgotten it or could not delete it.
 */
final class StrayCopies {
  private final DataFolder folder;
  private Map<Path, Long> seen = Map.of();

  StrayCopies(DataFolder folder) {
    this.folder = folder;
  }

  /**
   * Gives each copy, with the time from which it may hold deleted data.
   *
   * @param open the folders of the stores in use
   * @param erasedBefore how far those and the log had been erased at the last call
   */
  Map<Path, Long> find(Collection<Path> open, long erasedBefore) throws IOException {
    Set<Path> copies = new HashSet<>(folder.setAside());
    copies.addAll(matching(folder.log(), ".*\\.damaged"));
    copies.addAll(matching(folder.stores(), "[0-9].*"));
    open.forEach(copies::remove);
    Set<Path> all = new HashSet<>(copies);
    for (Path draft : matching(folder.scratch(), "[0-9]+-[0-9].*")) {
      // RocksDB makes a snapshot under another name first.
      Path path = Path.of(draft.toString().replaceFirst("\\.tmp$", ""));
      all.add(path);
      // A checkpoint's new files pass through here all the time.
      if (path.toString().endsWith(StoreFolder.SNAPSHOT) || seen.containsKey(path)) {
        copies.add(path);
      }
    }
    Map<Path, Long> now = new HashMap<>();
    all.forEach(path -> now.put(path, seen.getOrDefault(path, erasedBefore)));
    seen = now;
    Map<Path, Long> found = new TreeMap<>(now);
    found.keySet().retainAll(copies);
    return found;
  }

  private static List<Path> matching(Path parent, String pattern) throws IOException {
    return Folders.exists(parent)
        ? Folders.names(parent).stream()
            .filter(name -> name.matches(pattern))
            .map(parent::resolve)
            .toList()
        : List.of();
  }
}
