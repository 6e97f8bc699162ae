package dev.skald.cli.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code skald down}. */
@Command(name = "down", description = "Stop what up started. The data stays.")
public final class DownCommand extends FolderCommand {
  @Override
  protected void run() throws IOException, InterruptedException {
    try (LocalCluster local = LocalCluster.lock(dir)) {
      List<String> stopped = new ArrayList<>(local.stop(local.file().nodes()));
      stopped.addAll(local.stop(local.file().programs())); // The provider outlives its callers.
      say(
          stopped.isEmpty()
              ? "Nothing that up started is running."
              : "Stopped " + String.join(", ", stopped) + ".");
    }
  }
}
