package dev.skald.node.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.skald.core.backup.Restorable;
import dev.skald.core.host.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in working out what is {@link Restorable}. */
final class ArchiveWatch {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveWatch.class);

  /** What a node tells the directory's leader, which answers with the time that it then knows. */
  record Report(long destination, long restorable, List<Restorable.Reach> shards) {}

  private final Host host;
  private final Peers peers;
  private final Schedule schedule;
  private final Restorable restorable = new Restorable();
  private CompletableFuture<?> reporting = completedFuture(true);
  private int reportingTo = -1;
  private volatile boolean refused;

  ArchiveWatch(Host host, Peers peers, Schedule schedule) {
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
      reporting = peers.queryOnce(leader, BackupRequest.BACKUP_REACH, own).thenAccept(this::learn);
    }
  }

  private void learn(Progress answer) {
    if (answer.result() != null) {
      restorable.learn(answer.result().asLong());
    } else if (!refused) {
      LOG.warn("What this node archives can't be restored yet: {}", answer.failure());
    }
    refused = answer.result() == null;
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
