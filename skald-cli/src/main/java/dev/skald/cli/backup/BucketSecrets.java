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
      description =
          "The encryption key. A bucket needs one, which may be in SKALD_BACKUP_KEY instead.")
  private @Nullable Path key;

  @Option(
      names = "--credentials-file",
      paramLabel = "FILE",
      description =
          "For a bucket: lines AWS_ACCESS_KEY_ID=... and AWS_SECRET_ACCESS_KEY=... Default: those variables.")
  private @Nullable Path credentials;

  boolean hasCredentials() {
    return credentials != null;
  }

  @Nullable FolderKey folderKey() {
    return key == null ? null : FolderKey.read(key);
  }

  BucketAccess accessTo(BucketAddress address) {
    return BucketAccess.load(address, key, credentials);
  }
}
