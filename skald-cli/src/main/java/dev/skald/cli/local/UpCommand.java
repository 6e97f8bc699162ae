package dev.skald.cli.local;

import dev.skald.cli.jvm.Example;
import dev.skald.node.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code skald up}. */
@Command(
    name = "up",
    sortOptions = false,
    description = "Start a cluster on this machine, after init if DIR is new.")
public final class UpCommand extends FolderCommand {
  private final Example example;
  @Mixin private ClusterOptions options = new ClusterOptions();
  @Mixin private TimeoutOption timeoutOption = new TimeoutOption();

  public UpCommand(Example example) {
    this.example = example;
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    if (options.separateHosts()) {
      throw new ConfigException("up runs nodes on this machine; use init with --hosts");
    }
    if (Files.exists(ClusterFile.in(dir))) {
      options.requireMatch(ClusterFile.read(dir));
      if (options.hasSettings()) {
        say("The cluster exists, so it keeps its settings and its code.");
        say("To change them, edit each node.toml or run: skald upgrade");
      }
    } else {
      options.create(dir, example, new AotCache(this::say));
    }
    followChanges();
    try (LocalCluster local = LocalCluster.lock(dir)) {
      List<ClusterFile.Program> programs = new ArrayList<>(local.file().programs());
      for (ClusterFile.Node lost : local.file().lost()) {
        programs.remove(lost);
        warn(
            "%s is not started, since %s is gone. Put its folder back, or replace it with add-node and remove-node."
                .formatted(lost.name(), lost.config()));
      }
      local.start(programs, timeoutOption.timeout());
      for (ClusterFile.Program program : programs) {
        String role =
            program instanceof ClusterFile.Node node && node.isRouter() ? " (router)" : "";
        say("%-9s%s%s".formatted(program.name() + " ", program.http(), role));
      }
      if (local.file().nodes().size() == 1) {
        say("This one node keeps one copy of its data: use it for development only.");
      }
      say("Ready. The tokens are in " + ClusterFile.in(dir) + ".");
    }
  }

  /** The folder may have moved, and a node's HTTPS may have been switched on or off. */
  private void followChanges() throws IOException {
    try (LocalCluster local = LocalCluster.lock(dir)) {
      ClusterFile file = local.file();
      for (ClusterFile.Node node : local.file().nodes()) {
        ClusterFile.Node configured = node.asConfigured();
        if (!file.separateHosts()
            && !configured.equals(node)
            && (!Probe.listens(node) || Probe.healthy(configured))) {
          file = file.withNode(configured);
        }
      }
      if (ClusterFile.hasMoved(dir) || !file.equals(local.file())) {
        file.write();
      }
    }
  }
}
