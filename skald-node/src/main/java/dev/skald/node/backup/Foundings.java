package dev.skald.node.backup;

import dev.skald.core.backup.Backup;
import dev.skald.node.backup.BackupStore.Contents;
import dev.skald.node.storage.StoreCheck;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells which {@linkplain Backup.Founding founding} of its cluster each backup is of. A list from
 * before format 5 does not say, so the tables of its first shard are searched, each at most once.
 */
final class Foundings implements AutoCloseable {
  /** The first format whose shards have a secret. */
  private static final int SECRET_FORMAT = 4;

  private final BackupStore store;

  /** By the name of a table's file, the founding that it shows. */
  private final Map<String, Optional<String>> searched = new HashMap<>();

  private @Nullable StoreCheck check;

  Foundings(BackupStore store) {
    this.store = store;
  }

  /** Why the backup may not be of that founding, or nothing if it is. */
  Optional<String> doubtThat(Contents backup, String founding) {
    try {
      Optional<String> its = of(backup);
      if (its.isEmpty()) {
        return Optional.of("it is too old to show that this cluster goes on from it");
      }
      return its.filter(other -> !other.equals(founding))
          .map(other -> "the cluster has been founded again since");
    } catch (IOException unreadable) {
      return Optional.of(
          "it can't be read to see that this cluster goes on from it (%s)"
              .formatted(unreadable.getMessage()));
    }
  }

  /** Empty if the backup is too old to show it. */
  Optional<String> of(Contents backup) throws IOException {
    if (backup.founding() != null || backup.format() < SECRET_FORMAT) {
      return Optional.ofNullable(backup.founding());
    }
    List<String> tables = tablesOfFirstShard(backup);
    for (String table : tables) {
      Optional<String> known = searched.getOrDefault(table, Optional.empty());
      if (known.isPresent()) {
        return known;
      }
    }
    for (String table : tables) {
      if (!searched.containsKey(table)) {
        Optional<String> founding = search(table);
        searched.put(table, founding);
        if (founding.isPresent()) {
          return founding;
        }
      }
    }
    return Optional.empty();
  }

  private static List<String> tablesOfFirstShard(Contents backup) {
    List<String> tables = new ArrayList<>();
    for (BackupStore.Shard shard : backup.shards()) {
      for (int i = 0; shard.cut().shard() == 0 && i < shard.cut().parts().size(); i++) {
        if (shard.cut().parts().get(i).name().endsWith(".sst")) {
          tables.add(shard.files().get(i));
        }
      }
    }
    return tables;
  }

  private Optional<String> search(String table) throws IOException {
    if (check == null) {
      check = new StoreCheck(Path.of(System.getProperty("java.io.tmpdir")));
    }
    try (InputStream in = store.openFile(table)) {
      return check.find(in, Backup.Founding.ROW.bytes()).map(Backup.Founding::idOf);
    }
  }

  @Override
  public void close() {
    if (check != null) {
      check.close();
    }
  }
}
