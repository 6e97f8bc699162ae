package dev.skald.cli.local;

import dev.skald.cli.option.PlainHttp;
import dev.skald.core.directory.Overview;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code skald remove-node}. */
@Command(
    name = "remove-node",
    description = {
      "Move a node's replicas elsewhere, whether it is alive or dead, and turn it away for good.",
      "It waits for the copying, which goes on if this command is interrupted."
    })
public final class RemoveNodeCommand extends FolderCommand {
  private static final Duration POLL = Duration.ofMillis(500);

  @Parameters(index = "0", paramLabel = "NODE", description = "The node's name, such as n3.")
  private String name = "";

  @Mixin private PlainHttp plainHttp = new PlainHttp();

  @Override
  protected void run() throws IOException, InterruptedException {
    ClusterFile cluster = ClusterFile.read(dir);
    Probe.requireNoCopy(cluster);
    try (DirectoryClient directory = new DirectoryClient(cluster, plainHttp)) {
      String told = "";
      Overview.Node node = find(directory.remove(name));
      while (!node.state().equals("removed")) {
        if (!node.state().equals("leaving")) {
          throw new IOException(name + " has been made " + node.state() + " again, so it stays");
        }
        String news =
            "%s holds %s replica(s). %s".formatted(name, node.replicas(), node.waitsFor());
        if (!news.equals(told)) {
          told = news;
          say(news.strip());
        }
        Thread.sleep(POLL);
        node = find(directory.list());
      }
    }
    try (LocalCluster local = LocalCluster.lock(dir)) {
      List<ClusterFile.Node> removed =
          local.file().nodes().stream().filter(node -> node.name().equals(name)).toList();
      boolean stopped = !local.stop(removed).isEmpty();
      local.file().without(name).write();
      say(name + " is removed" + (stopped ? " and stopped." : "; stop it if it still runs."));
    }
  }

  private Overview.Node find(Overview overview) {
    return overview.nodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
