package dev.skald.node.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.skald.core.backup.Restorable;
import dev.skald.core.host.Host;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in working out what is {@link Restorable}. The directory's leader also checks that
 * against the bucket.
 */
final class ArchiveWatch {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveWatch.class);

  /** Between audits it rests at least this long, and ten times as long as the last one took. */
  private static final long REST_MILLIS = 20_000;

  /** What a node tells the directory's leader, which answers with the time that it then knows. */
  record Report(long destination, long restorable, List<Restorable.Reach> shards) {}

  private final Host host;
  private final Peers peers;
  private final Schedule schedule;
  private final Restorable restorable = new Restorable();
  private CompletableFuture<?> reporting = completedFuture(true);
  private int reportingTo = -1;
  private volatile boolean refused;

  private final int self;
  private final Shipper.Connector connector;
  private final Jobs audits = new Jobs("skald-audit");
  private final ArchiveAudit audit = new ArchiveAudit();
  private final AtomicLong losses = new AtomicLong();
  private volatile long auditAt = Attempts.millis();

  ArchiveWatch(int self, Host host, Peers peers, Schedule schedule, Shipper.Connector connector) {
    this.self = self;
    this.connector = connector;
    this.host = host;
    this.peers = peers;
    this.schedule = schedule;
  }

  long restorable() {
    return restorable.time();
  }

  void report() {
    int leader = host.leaderOf(0);
    if (leader >= 0 && (reporting.isDone() || leader != reportingTo)) {
      Report own = new Report(schedule.destination(), restorable.time(), host.archive().reaches());
      reportingTo = leader;
      reporting =
          peers
              .queryOnce(leader, BackupRequest.BACKUP_REACH, own)
              .thenAccept(answer -> learn(leader, answer));
    }
    long claimed = restorable.time();
    if (leader == self && claimed > 0 && Attempts.millis() >= auditAt) {
      audits.startIfIdle("audit", note -> audit(claimed));
    }
  }

  /** How often the bucket has been found to lack something. */
  long losses() {
    return losses.get();
  }

  private Optional<?> audit(long claimed) {
    long began = Attempts.millis();
    long rest = REST_MILLIS;
    try (BackupBucket bucket = connector.open()) {
      long found = audit.reachOf(bucket, claimed);
      rest = Math.max(rest, 10 * (Attempts.millis() - began));
      if (found < claimed) {
        LOG.warn(
            "The bucket has lost objects, so it can be restored to {} and not to {}. A backup will be taken. Check its lifecycle rules.",
            found == 0 ? "no time" : Instant.ofEpochMilli(found),
            Instant.ofEpochMilli(claimed));
        losses.incrementAndGet();
        restorable.noteLoss(found, claimed);
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("The archive could not be checked: {}", e.getMessage());
    } finally {
      auditAt = Attempts.millis() + rest;
    }
    return Optional.empty();
  }

  void close() {
    audits.interrupt();
  }

  private void learn(int leader, Progress answer) {
    if (answer.result() != null) {
      if (leader != self) {
        restorable.follow(answer.result().asLong());
      }
    } else if (answer.failure() != null && !refused) { // 0.6.0 answers with neither.
      LOG.warn("What this node archives can't be restored yet: {}", answer.failure());
    }
    refused = answer.failure() != null;
  }

  static Progress refusal() {
    return Progress.failed(
        "the node that takes the backups has another backup.to or backup.endpoint, or no archive");
  }

  Progress take(Report report) {
    if (report.destination() != schedule.destination()) {
      return refusal();
    }
    restorable.take(report.shards());
    restorable.learn(report.restorable());
    return Progress.of(restorable.advance(schedule.needBaseAfter(restorable.needsBaseAfter())));
  }
}
