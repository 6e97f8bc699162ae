package dev.skald.node.config;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The table {@code [backup]}, which has the cluster take backups by itself.
 *
 * @param key the file of the encryption key, or null if the environment has that
 * @param credentials the file of the store's credentials, or null if the environment has those
 * @param rate how many MB a second each node may upload
 * @param continuous whether nodes also ship their commits, so that any second can be restored. It
 *     costs some CPU, a short wait each second and a put a second from each node, so it is off
 *     until asked for: see journal/archive.md.
 */
public record BackupSettings(
    BucketAddress to,
    @Nullable Path key,
    @Nullable Path credentials,
    Duration every,
    int keep,
    int rate,
    boolean continuous) {
  public static final int KEEP_ALL = Integer.MAX_VALUE;
  public static final int DEFAULT_RATE = 50;

  static BackupSettings read(ConfigTable table, Function<String, Path> path) {
    table.allowing(
        "to", "endpoint", "region", "key", "credentials", "every", "keep", "rate", "continuous");
    if (!table.has("every")) {
      throw table.wrong("every", "is missing");
    }
    return new BackupSettings(
        new BucketAddress(
            table.text("to"),
            table.parsed("endpoint", URI::create),
            table.has("region") ? table.text("region") : BucketAddress.DEFAULT_REGION),
        table.has("key") ? path.apply("key") : null,
        table.has("credentials") ? path.apply("credentials") : null,
        table.duration("every", Duration.ZERO, "1s"),
        table.has("keep") ? table.number("keep", 1, 1_000_000) : KEEP_ALL,
        table.has("rate") ? table.number("rate", 1, 1_000_000) : DEFAULT_RATE,
        table.flag("continuous"));
  }
}
