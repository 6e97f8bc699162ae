package dev.skald.cli.local;

import dev.skald.cli.option.PlainHttp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skald upgrade}. */
@Command(
    name = "upgrade",
    description = "Install new code, and restart the nodes that up started, one at a time.")
public final class UpgradeCommand extends FolderCommand {
  @Option(
      names = "--classpath",
      paramLabel = "PATH",
      description = "Your application's jars and folders, as for java -cp. Skald's are added.")
  private @Nullable String classpath;

  @Mixin private Patience patience = new Patience();

  @Override
  void run() throws IOException, InterruptedException {
    try (LocalCluster local = LocalCluster.lock(dir)) {
      ClusterFile before = local.file();
      Libraries libraries = new Libraries(classpath);
      libraries.requireClass(JavaCommand.mainClassOf(before.nodes().getFirst().command()));
      String installed = libraries.installIn(Path.of(before.dir()));
      ClusterFile after = before.withClasspath(installed);
      ClusterFile soFar = before;
      for (int i = 0; i < after.nodes().size(); i++) {
        if (local.startedByUp(before.nodes().get(i))) {
          replace(local, before.nodes().get(i), after.nodes().get(i));
          soFar = soFar.withNode(after.nodes().get(i));
          soFar.write(); // If a later node fails, this one must not restart on the old code.
        }
      }
      after.write();
      say("Installed. From now on the nodes' class path is " + installed);
    }
  }

  /** Takes one node away only while all others serve, so that every shard keeps its quorum. */
  private void replace(LocalCluster local, ClusterFile.Node old, ClusterFile.Node next)
      throws IOException, InterruptedException {
    new Steadiness(local.file(), new PlainHttp(), patience.timeout()).await();
    local.stop(List.of(old));
    try {
      local.start(List.of(next), patience.timeout());
    } catch (IOException e) {
      say(old.name() + " is not ready on the new code, so it goes back to the old.");
      local.stop(List.of(next));
      local.start(List.of(old), patience.timeout());
      throw e;
    }
    say(next.name() + " runs the new code.");
  }
}
