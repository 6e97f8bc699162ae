package dev.skald.cli.backup;

import static java.util.Objects.requireNonNullElse;

import dev.skald.node.backup.BucketAccess;
import dev.skald.node.config.BucketAddress;
import dev.skald.node.config.ConfigException;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that go with {@code s3://}. */
final class BucketOptions {
  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description = "For a bucket: its store, such as https://s3.eu-west-1.amazonaws.com")
  private @Nullable URI endpoint;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "For a bucket: its region. Default: " + BucketAddress.DEFAULT_REGION + ".")
  private @Nullable String region;

  @Mixin private BucketSecrets secrets = new BucketSecrets();

  BucketAccess accessTo(BackupPlace.Bucket bucket) {
    if (endpoint == null) {
      throw new ConfigException("A bucket needs --endpoint, the URL of its object store");
    }
    String where = requireNonNullElse(region, BucketAddress.DEFAULT_REGION);
    return secrets.accessTo(new BucketAddress(bucket.url(), endpoint, where));
  }

  /** The only one of these that a folder takes, if it is given. */
  @Nullable FolderKey folderKey() {
    if (endpoint != null || region != null || secrets.hasCredentials()) {
      throw new ConfigException("--endpoint, --region and --credentials-file go only with s3://");
    }
    return secrets.folderKey();
  }
}
