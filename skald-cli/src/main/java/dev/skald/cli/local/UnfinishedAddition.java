package dev.skald.cli.local;

import dev.skald.model.json.Json;
import dev.skald.node.security.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a run of {@code add-node} has set out to do. It stays in the cluster's folder until the run
 * has ended well, so that a repeat finishes the same nodes.
 *
 * @param firstId the id of the first node that it adds
 */
record UnfinishedAddition(List<String> options, int firstId) {
  private static final String FILE = "adding.json";

  static @Nullable UnfinishedAddition in(Path dir) throws IOException {
    Path file = dir.resolve(FILE);
    return Files.exists(file)
        ? Json.mapper().readValue(Files.readString(file), UnfinishedAddition.class)
        : null;
  }

  void leaveIn(Path dir) throws IOException {
    Secrets.write(dir.resolve(FILE), Json.mapper().writeValueAsString(this) + "\n");
  }

  static void end(Path dir) throws IOException {
    Files.deleteIfExists(dir.resolve(FILE));
  }
}
