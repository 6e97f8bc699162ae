package dev.skald.node.backup;

import dev.skald.node.config.ConfigException;

/**
 * Asks a cluster for one backup in a bucket.
 *
 * @param keep how many backups to leave there
 * @param rate how many MB a second each node may upload
 */
public record BackupOrder(BucketAccess to, int keep, int rate) {
  public BackupOrder {
    if (keep < 1 || rate < 1) {
      throw new ConfigException("keep and rate must be at least 1");
    }
  }
}
