package dev.skald.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import dev.skald.node.config.BucketAddress;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.TextFiles;
import dev.skald.node.security.Secrets;
import java.io.IOException;
import java.nio.file.Path;

/**
 * {@code restore.json}, which lies beside a node's configuration and tells {@code skald
 * restore-node} what to download. It holds no secret.
 *
 * @param cluster the new cluster's id
 */
record RestoreFile(String cluster, BucketAddress from, String backup, RestorePlan plan) {
  private static final String NAME = "restore.json";

  static RestoreFile readBeside(Path config, String cluster) {
    Path file = config.resolveSibling(NAME);
    try {
      RestoreFile read = Json.read(TextFiles.read(file).getBytes(UTF_8), RestoreFile.class);
      if (!cluster.equals(read.cluster)) {
        throw new ConfigException(file + " was written for another cluster than " + config);
      }
      return read;
    } catch (BadJsonException e) {
      throw new ConfigException(file + ": " + e.getMessage(), e);
    }
  }

  void writeBeside(Path config) throws IOException {
    Secrets.write(config.resolveSibling(NAME), new String(Json.write(this), UTF_8) + "\n");
  }
}
