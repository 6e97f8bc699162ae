package dev.skald.cli.local;

import dev.skald.cli.jvm.Example;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.directory.Zones;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code skald init}. */
@Command(
    name = "init",
    sortOptions = false,
    description = "Write a new cluster's configuration, certificates and data folders.",
    footer = "%nSKALD_JAVA_OPTS adds flags to the nodes' commands in DIR/cluster.json.")
public final class InitCommand extends FolderCommand {
  private final Example example;
  @Mixin private ClusterOptions options = new ClusterOptions();

  public InitCommand(Example example) {
    this.example = example;
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    ClusterFile cluster = options.create(dir, example, new AotCache(this::say));
    int holders = cluster.holders().size();
    say("Wrote a " + holders + "-node cluster to " + cluster.dir() + ".");
    if (holders < cluster.nodes().size()) {
      say("Its routers are " + cluster.nodes().get(holders).name() + " and any after it.");
    }
    ClusterMap map = NodeConfig.load(ClusterSetup.configFile(dir, 0)).clusterMap();
    List<String> zones =
        map.nodes().stream().filter(node -> !node.router()).map(NodeSpec::zone).toList();
    Zones.warning(zones, map.founding().copies()).ifPresent(this::say);
    say(
        options.containers()
            ? "Start the nodes as docs/containers.md describes, and then run: skald found"
            : cluster.separateHosts()
                ? "Copy each node's folder and lib to its machine, as docs/deployment.md describes."
                : "Start it with: skald up --dir " + dir);
  }
}
