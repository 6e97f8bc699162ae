package dev.skald.cli.backup;

import dev.skald.node.backup.BucketAccess;
import dev.skald.node.config.BucketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where a bucket's secrets are. */
final class BucketSecrets {
  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description = "For a bucket: the encryption key. Default: the variable SKALD_BACKUP_KEY.")
  private @Nullable Path key;

  @Option(
      names = "--credentials-file",
      paramLabel = "FILE",
      description =
          "For a bucket: lines AWS_ACCESS_KEY_ID=... and AWS_SECRET_ACCESS_KEY=... Default: those variables.")
  private @Nullable Path credentials;

  boolean given() {
    return key != null || credentials != null;
  }

  BucketAccess accessTo(BucketAddress address) {
    return BucketAccess.load(address, key, credentials);
  }
}
