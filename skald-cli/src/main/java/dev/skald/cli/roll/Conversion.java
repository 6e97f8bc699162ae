package dev.skald.cli.roll;

import dev.skald.cli.local.ClusterFile;
import dev.skald.cli.local.Preflight;
import dev.skald.model.deploy.Manifest;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.storage.folder.DataFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Checks the build that takes over a stopped cluster of 0.4.0. That release did not store which
 * plans take no input, nor which steps gave no result, so its sagas would get null for a value that
 * the build adds. Only the old build can tell.
 */
final class Conversion {
  private static final int FORMAT = 4;

  private Conversion() {}

  static void check(ClusterFile before, ClusterFile after, Duration timeout)
      throws IOException, InterruptedException {
    ClusterFile.Node node = before.byBuild().getFirst();
    Optional<Path> data = node.loadConfig().map(NodeConfig::data);
    // The main class of a much earlier release would start its node.
    if (data.isEmpty() || !DataFolder.hasFormat(data.get(), FORMAT)) {
      return;
    }
    Path dir = Path.of(before.dir());
    Manifest old;
    try {
      old = Preflight.manifestOf(node, dir, timeout);
    } catch (IOException doesNotStart) {
      return; // That must not bar the build which replaces it.
    }
    if (old.format() == FORMAT) {
      compare(old, Preflight.manifestOf(after.model(), dir, timeout));
    }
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
          "The new code was not installed. Running sagas may have had no result from %s, which now has one. Give the new handler another name, or make this change in a later deploy."
              .formatted(String.join(" or ", steps)));
    }
  }
}
