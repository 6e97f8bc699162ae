package dev.skald.cli.local;

import dev.skald.node.setup.ClusterSetup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code skald renew}. */
@Command(
    name = "renew",
    description = "Give each node a new certificate from the cluster's authority.")
public final class RenewCommand extends FolderCommand {
  @Override
  protected void run() throws IOException {
    ClusterFile cluster = ClusterFile.read(dir);
    // A removed node leaves its folder behind, so the folders don't say who is a member.
    List<String> members = cluster.nodes().stream().map(ClusterFile.Node::name).toList();
    ClusterSetup.renewCertificates(Path.of(cluster.dir()), members)
        .forEach(file -> say("Renewed " + file));
    List<String> absent =
        members.stream()
            .filter(name -> !Files.exists(Path.of(cluster.dir(), name, ClusterSetup.CONFIG)))
            .toList();
    if (!absent.isEmpty()) {
      throw new IOException(
          "%s: not renewed, for lack of a %s in %s. Put each such node's folder there, or remove the node."
              .formatted(String.join(", ", absent), ClusterSetup.CONFIG, cluster.dir()));
    }
  }
}
