package dev.skald.cli.roll;

import dev.skald.cli.local.ClusterFile;
import dev.skald.cli.local.Preflight;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.deploy.Schema;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.storage.folder.DataFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Compares the build that takes over a stopped cluster with the one that last ran. It must read
 * what that has stored, and a running saga has not stored an input or a result that it adds.
 */
final class BuildComparison {
  /** Earlier builds don't describe their inputs and results. */
  private static final int FIRST_DESCRIBED_FORMAT = 4;

  private BuildComparison() {}

  static void check(ClusterFile before, Manifest next, Duration timeout)
      throws IOException, InterruptedException {
    ClusterFile.Node node = LastRun.nodeOf(before);
    Optional<Path> data = node.loadConfig().map(NodeConfig::data);
    if (data.isEmpty() || !DataFolder.needsFormat(data.get(), FIRST_DESCRIBED_FORMAT)) {
      return;
    }
    Manifest old;
    try {
      old = Preflight.manifestOf(node, Path.of(before.dir()), timeout);
    } catch (IOException doesNotStart) {
      return; // That must not bar the build which replaces it.
    }
    compare(old, next);
  }

  private static void compare(Manifest old, Manifest next) throws IOException {
    List<String> plans = old.gainingInputIn(next);
    if (!plans.isEmpty()) {
      throw new IOException(
          "The new code was not installed. It gives an input to %s, whose sagas have none. Give the new plan another version."
              .formatted(String.join(" and ", plans)));
    }
    List<String> steps = old.gainingResultIn(next);
    if (!steps.isEmpty()) {
      throw new IOException(
          "The new code was not installed. Running sagas may have had no result from %s, which now has one. Give it another name and its plans another version, or deploy this change while the cluster runs, where its sagas can be checked."
              .formatted(String.join(" or ", steps)));
    }
    List<String> obstacles = new ArrayList<>(old.schema().unreadableByNext(next.schema()));
    obstacles.addAll(old.defaultsChangedIn(next, Schema.empty().union(old.schema())));
    if (!obstacles.isEmpty()) {
      throw new IOException(
          "The new code was not installed. %s --force installs it unchecked."
              .formatted(String.join(" ", obstacles)));
    }
  }
}
