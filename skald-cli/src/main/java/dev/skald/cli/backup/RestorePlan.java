package dev.skald.cli.backup;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.host.Restore;
import dev.skald.core.host.RestoreCheck;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.json.Json;
import dev.skald.node.backup.BackupStore;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.storage.RestoredFolder;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a backup becomes the data of a new cluster's nodes. It must be the same for them all.
 *
 * @param changes how the new cluster differs from the old one
 * @param build the code that must be able to read the backup, or null if that is not to be checked
 */
record RestorePlan(List<String> changes, @Nullable Manifest build) {
  /**
   * Fills these nodes' data folders, which have been claimed. Fails if the build meets an obstacle.
   */
  void fill(List<NodeConfig> nodes, List<BackupStore.Shard> saved, BackupStore backups)
      throws IOException, InterruptedException {
    RestoreCheck check = build == null ? null : new RestoreCheck(build);
    Set<Integer> checked = new HashSet<>();
    for (NodeConfig node : nodes) {
      fill(node, saved, backups, check, checked);
    }
  }

  private void fill(
      NodeConfig config,
      List<BackupStore.Shard> saved,
      BackupStore backups,
      @Nullable RestoreCheck check,
      Set<Integer> checked)
      throws IOException, InterruptedException {
    Restore restore =
        new Restore(
            saved.stream().map(BackupStore.Shard::cut).toList(),
            config.clusterMap().nodes().subList(0, config.founders()),
            config.topology(),
            Json.fingerprint(Json.write(config.cluster())));
    restore.note(changes);
    List<ShardSpec> shards = restore.shards();
    try (RestoredFolder data =
        new RestoredFolder(
            config.data(), config.clusterIdentity(), config.node(), config.storageLimits())) {
      for (int i = 0; i < shards.size(); i++) {
        ShardSpec shard = shards.get(i);
        if (shard.isOn(config.node())) {
          List<String> files = saved.get(i).files();
          data.add(
              shard.id(),
              saved.get(i).cut().parts(),
              part -> backups.openFile(files.get(part)),
              (store, done) -> {
                if (check != null && checked.add(shard.id())) {
                  check.add(shard, store);
                }
                restore.adapt(shard, store, done);
              });
          List<String> obstacles = check == null ? List.of() : check.obstacles();
          if (!obstacles.isEmpty()) {
            throw new IOException(
                "Nothing was restored, since that code can't read the backup, or finish its work. "
                    + String.join(" ", obstacles)
                    + " With --force, work that it can't do waits for a build that can, and is listed as stalled. No node runs a changed placement.");
          }
        }
      }
      data.saveMap(restore.map());
    }
  }
}
