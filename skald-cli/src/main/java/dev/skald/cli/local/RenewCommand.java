package dev.skald.cli.local;

import dev.skald.node.setup.ClusterSetup;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;

/** {@code skald renew}. */
@Command(
    name = "renew",
    description = "Give each node a new certificate from the cluster's authority.")
public final class RenewCommand extends FolderCommand {
  @Override
  void run() throws IOException {
    Path folder = Path.of(ClusterFile.read(dir).dir());
    ClusterSetup.renewCertificates(folder).forEach(file -> say("Renewed " + file));
  }
}
