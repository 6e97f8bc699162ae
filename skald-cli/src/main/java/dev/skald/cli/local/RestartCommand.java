package dev.skald.cli.local;

import dev.skald.cli.option.PlainHttp;
import dev.skald.node.config.ConfigException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code skald restart}. */
@Command(
    name = "restart",
    description = {
      "Restart every node in turn, each only while all the others serve.",
      "On separate machines: skald restart --dir prod -- ssh {host} sudo systemctl restart skald"
    })
public final class RestartCommand extends FolderCommand {
  @Parameters(
      paramLabel = "WORD",
      description =
          "A command that restarts one node, in which {host} and {name} stand for that node's."
              + " Not needed for nodes that up started.")
  private List<String> words = new ArrayList<>();

  @Mixin private TimeoutOption timeoutOption = new TimeoutOption();
  @Mixin private PlainHttp plainHttp = new PlainHttp();

  @Override
  void run() throws IOException, InterruptedException {
    try (LocalCluster local = LocalCluster.lock(dir)) {
      List<ClusterFile.Node> nodes = local.file().nodes();
      local.requireNotRemoved(nodes);
      for (ClusterFile.Node node : nodes) {
        if (words.isEmpty() && !local.startedByUp(node)) {
          throw new ConfigException(
              node.name()
                  + " is not running under up, so give a command that restarts it; see --help");
        }
      }
      Steadiness steadiness = new Steadiness(local.file(), plainHttp, timeoutOption.timeout());
      steadiness.await();
      for (ClusterFile.Node node : nodes) {
        long began = System.nanoTime();
        if (words.isEmpty()) {
          local.stop(List.of(node));
          local.start(List.of(node), timeoutOption.timeout());
        } else {
          runCommandFor(node);
        }
        steadiness.awaitRestart(node, began);
        say(node.name() + " has restarted.");
      }
    }
  }

  private void runCommandFor(ClusterFile.Node node) throws IOException, InterruptedException {
    List<String> command =
        words.stream()
            .map(
                word ->
                    word.replace("{host}", node.http().getHost()).replace("{name}", node.name()))
            .toList();
    Process process = new ProcessBuilder(command).inheritIO().start();
    if (!process.waitFor(timeoutOption.timeout().toSeconds(), TimeUnit.SECONDS)) {
      process.destroy();
      throw new IOException("The command for " + node.name() + " did not end in time");
    }
    if (process.exitValue() != 0) {
      throw new IOException(
          "The command for " + node.name() + " failed, with status " + process.exitValue());
    }
  }
}
