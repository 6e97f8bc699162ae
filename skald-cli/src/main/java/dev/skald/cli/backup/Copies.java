package dev.skald.cli.backup;

import dev.skald.cli.local.ClusterFile;
import dev.skald.core.host.StoppedCopy;
import dev.skald.model.wire.Format;
import dev.skald.node.backup.BackupStore;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.storage.CopiedFolders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Turns a copy of a stopped cluster's folder into a backup. It changes nothing in the copy. */
final class Copies {
  private Copies() {}

  /**
   * Puts its files in {@code into}, and works in {@code scratch} meanwhile.
   *
   * @param oneStop whether the operator has said that all the folders were copied in one stop
   */
  static BackupStore.Contents backUp(Path copy, boolean oneStop, BackupFolder into, Path scratch)
      throws IOException {
    ClusterFile cluster = ClusterFile.read(copy);
    Path root = Path.of(cluster.dir());
    NodeConfig model = NodeConfig.load(Path.of(cluster.model().config()));
    CopiedData data = new CopiedData(root, Path.of(ClusterFile.asWritten(copy).dir()));
    List<BackupStore.Shard> shards = new ArrayList<>();
    int copies = 0;
    try (CopiedFolders folders =
        new CopiedFolders(
            root, scratch, model.clusterIdentity(), model.topology(), model.storageLimits())) {
      for (ClusterFile.Node node : cluster.nodes()) {
        folders.add(numberOf(node), data.of(node));
      }
      List<StoppedCopy.Part> parts = folders.read();
      if (!oneStop) {
        folders.requireOneStop();
      }
      for (StoppedCopy.Part shard : parts) {
        List<String> files = new ArrayList<>();
        for (int part = 0; part < shard.cut().parts().size(); part++) {
          Path draft = into.draft();
          folders.write(shard, part, draft);
          files.add(BackupStore.hashOf(draft));
          into.keep(draft, files.getLast());
        }
        shard.files().close();
        copies = Math.max(copies, shard.copies());
        shards.add(new BackupStore.Shard(shard.cut(), files));
      }
    }
    return new BackupStore.Contents(
            Format.newest(),
            Origins.save(cluster, RunningCode.ofStopped(cluster), into).keeping(copies),
            shards)
        .servedAt(cluster.nodes().stream().map(ClusterFile.Node::http).toList());
  }

  /** From its name, since its whole folder may be missing. */
  private static int numberOf(ClusterFile.Node node) {
    if (!node.name().matches("n[1-9][0-9]{0,4}")) {
      throw new ConfigException("cluster.json lists " + node.name() + ", which is no node's name");
    }
    return Integer.parseInt(node.name().substring(1)) - 1;
  }
}
