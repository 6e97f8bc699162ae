package dev.skald.cli.backup;

import dev.skald.core.archive.ReplayPlan;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.host.Restore;
import dev.skald.core.host.RestoreCheck;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.json.Json;
import dev.skald.node.backup.BackupBucket;
import dev.skald.node.backup.BackupStore;
import dev.skald.node.backup.OldCluster;
import dev.skald.node.backup.Replay;
import dev.skald.node.backup.RestorePoint;
import dev.skald.node.backup.Spool;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.storage.RestoredFolder;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a backup becomes the data of a new cluster's nodes. It must be the same for them all.
 *
 * @param forReading whether its calls may never be released
 * @param changes how the new cluster differs from the old one
 * @param build the code that must be able to read the backup, or null if that is not to be checked
 * @param replay the way through the archive, or null for the backup as it is
 */
record RestorePlan(
    boolean forReading, List<String> changes, @Nullable Manifest build, @Nullable Replay replay) {
  /** With only what that node needs in order to reach the point. */
  RestorePlan forNode(NodeConfig config, RestorePoint point) {
    if (replay == null) {
      return this;
    }
    List<ShardSpec> shards = restoreOf(config, replay.shards()).shards();
    return new RestorePlan(
        forReading, changes, build, point.replayOf(i -> shards.get(i).isOn(config.node())));
  }

  private static Restore restoreOf(NodeConfig config, List<ReplayPlan> shards) {
    return new Restore(
        shards.stream().map(ReplayPlan::cut).toList(),
        config.clusterMap().nodes().subList(0, config.founders()),
        config.topology(),
        Json.fingerprint(Json.write(config.cluster())));
  }

  /**
   * Fills these nodes' data folders, which have been claimed. Fails if the build meets an obstacle.
   */
  void fill(List<NodeConfig> nodes, BackupStore.Contents backup, BackupStore backups)
      throws IOException {
    List<BackupStore.Shard> saved = backup.shards();
    RestoreCheck check = build == null ? null : new RestoreCheck(build);
    Set<Integer> checked = new HashSet<>();
    List<ShardCut> base = saved.stream().map(BackupStore.Shard::cut).toList();
    try (Spool spool =
        replay != null && backups instanceof BackupBucket bucket
            ? Spool.download(bucket.archive(), base, replay, nodes.getFirst().data())
            : null) {
      for (NodeConfig node : nodes) {
        fill(node, saved, backups, spool, check, checked);
        OldCluster.of(backup).saveIn(node.data());
      }
    }
  }

  private void fill(
      NodeConfig config,
      List<BackupStore.Shard> saved,
      BackupStore backups,
      @Nullable Spool spool,
      @Nullable RestoreCheck check,
      Set<Integer> checked)
      throws IOException {
    List<ReplayPlan> all =
        replay != null
            ? replay.shards()
            : IntStream.range(0, saved.size())
                .mapToObj(i -> new ReplayPlan(saved.get(i).cut(), i, List.of()))
                .toList();
    Restore restore = restoreOf(config, all);
    restore.note(changes);
    restore.setForReading(forReading);
    List<ShardSpec> shards = restore.shards();
    try (RestoredFolder data =
        new RestoredFolder(
            config.data(), config.clusterIdentity(), config.node(), config.storageLimits())) {
      for (int i = 0; i < shards.size(); i++) {
        ShardSpec shard = shards.get(i);
        if (shard.isOn(config.node())) {
          ReplayPlan replayPlan = spool == null ? all.get(i) : spool.withSteps(all.get(i));
          BackupStore.Shard base = saved.get(replayPlan.base());
          data.add(
              shard.id(),
              base.cut().parts(),
              part -> backups.openFile(base.files().get(part)),
              (store, waiter) -> {
                if (spool != null) {
                  replayPlan.replay(store, spool, waiter);
                }
                if (check != null && checked.add(shard.id())) {
                  check.add(shard, store);
                }
                CompletableFuture<Boolean> adapted = new CompletableFuture<>();
                restore.adapt(shard, store, () -> adapted.complete(true));
                waiter.await(adapted);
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
