package dev.skald.cli.roll;

import dev.skald.cli.local.ClusterFile;
import dev.skald.cli.local.LocalCluster;
import dev.skald.cli.local.Probe;
import dev.skald.node.config.ConfigException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code skald restart}. */
@Command(
    name = "restart",
    description = {
      "Restart every node, in waves that leave each shard its majority.",
      "On separate machines: skald restart --dir prod -- ssh {host} sudo systemctl restart skald"
    })
public final class RestartCommand extends RollingCommand {
  @Override
  protected void run(LocalCluster local) throws IOException, InterruptedException {
    if (!resume) {
      RollProgress.abandon(dir, "restart");
    }
    ClusterFile cluster = local.file();
    local.requireNotRemoved(cluster.nodes());
    if (words.isEmpty()) {
      requireStartedByUp(local);
    }
    RollProgress progress =
        resume ? RollProgress.resume(dir, "restart") : RollProgress.fresh(dir, "restart", 0);
    boolean all =
        roll(cluster, cluster.nodes(), progress, name -> restart(local, cluster.node(name)));
    say(all ? "Every node has restarted." : "Every other node has restarted.");
  }

  /** Some may be down, but not all. */
  private void requireStartedByUp(LocalCluster local) throws IOException {
    List<ClusterFile.Node> others = new ArrayList<>();
    for (ClusterFile.Node node : local.file().nodes()) {
      if (!local.startedByUp(node)) {
        others.add(node);
      }
    }
    for (ClusterFile.Node node : others) {
      if (others.size() == local.file().nodes().size() || Probe.listens(node)) {
        throw new ConfigException(
            node.name()
                + " is not running under up, so give a command that restarts it; see --help");
      }
    }
  }

  private void restart(LocalCluster local, ClusterFile.Node node)
      throws IOException, InterruptedException {
    if (words.isEmpty()) {
      local.stop(List.of(node));
      local.start(List.of(followScheme(node)), timeout());
    } else {
      runWordsFor(node);
      followScheme(node);
    }
  }

  /** Notes in the cluster's file whether the node's next process serves HTTPS. */
  private synchronized ClusterFile.Node followScheme(ClusterFile.Node node) throws IOException {
    ClusterFile file = ClusterFile.read(dir);
    ClusterFile.Node configured = file.separateHosts() ? node : node.asConfigured();
    if (!configured.equals(node)) {
      ClusterFile changed = file.withNode(configured);
      changed.write();
      readdressed.set(changed);
    }
    return configured;
  }
}
