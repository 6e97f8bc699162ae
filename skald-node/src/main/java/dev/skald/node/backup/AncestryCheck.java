package dev.skald.node.backup;

import dev.skald.core.backup.Backup;
import dev.skald.core.backup.Cuts;
import dev.skald.node.config.ConfigException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a cluster from adding to, and so from pruning, backups that its data does not go on from. A
 * cluster keeps its id when it is founded again, or its disks are put back, so that does not tell.
 */
public final class AncestryCheck {
  /** The cluster that is to be backed up. */
  public interface Cluster {
    Backup.Founding founding() throws IOException;

    long latestCut() throws IOException;
  }

  private record Saved(String name, int format, long cut, @Nullable String founding) {
    boolean mayBeOf(Backup.Founding cluster) {
      return founding != null
          ? founding.equals(cluster.id())
          : format >= Cuts.FOUNDING_FORMAT || cut <= cluster.lastUnnamedCut();
    }
  }

  private AncestryCheck() {}

  /**
   * Call it before a cut, which would bring the cluster's count closer to that of the backups.
   * Gives the founding for the new backup's list.
   */
  public static String requireContinued(BackupStore store, Cluster cluster) throws IOException {
    List<Saved> backups = backupsIn(store); // First, since the cluster's count only grows.
    Backup.Founding founding = cluster.founding();
    long cut = cluster.latestCut();
    for (Saved backup : backups) {
      if (backup.cut > cut || !backup.mayBeOf(founding)) {
        throw new ConfigException(
            "This cluster's data does not go on from backup %s in %s, so it has been founded again or has lost writes. Restore that backup, or back this cluster up somewhere else"
                .formatted(backup.name, store.describe("")));
      }
    }
    return founding.id();
  }

  /** A list that can't be read stops no backup, as long as another can. */
  private static List<Saved> backupsIn(BackupStore store) throws IOException {
    List<Saved> backups = new ArrayList<>();
    IOException failure = null;
    for (String name : store.lists()) {
      try {
        if (store.isFile(BackupStore.pathOfList(name))) {
          store
              .readIfIntact(name)
              .ifPresent(
                  list -> backups.add(new Saved(name, list.format(), list.cut(), list.founding())));
        }
      } catch (IOException unreadable) {
        failure = unreadable;
      }
    }
    if (failure != null && backups.isEmpty()) {
      throw failure;
    }
    return backups;
  }
}
