package dev.skald.core.replication;

import dev.skald.core.replication.RaftMessage.AppendAccepted;
import dev.skald.core.replication.RaftMessage.Chunk;
import dev.skald.core.replication.RaftMessage.Offer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses which of its leader's snapshots a member fetches, and swaps it for the store. */
final class SnapshotInstaller {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotInstaller.class);

  /** An installation that is slower than this, 10 MB/s, goes on but is taken to have stalled. */
  private static final long SLOWEST_BYTES_PER_MILLI = 10_000;

  private final ReplicaContext context;
  private final BooleanSupplier mayFetch;
  private final Runnable installed;
  private @Nullable SnapshotReceiver incoming;

  /** Where the latest snapshot that it needed ends. */
  private long neededIndex;

  /** When a working disk would have finished the latest installation. */
  private long installedBy;

  /** When {@code installed} runs, the member is closed, and another must start from the store. */
  SnapshotInstaller(ReplicaContext context, BooleanSupplier mayFetch, Runnable installed) {
    this.context = context;
    this.mayFetch = mayFetch;
    this.installed = installed;
  }

  void offered(Raft raft, int from, Offer offer) {
    if (offer.term() != raft.term()
        || from != raft.leader()
        || context.installing()
        || raft.log.has(offer.position())) {
      return;
    }
    neededIndex = offer.position().index();
    if (incoming != null) {
      if (offer.term() == incoming.offer.term() && offer.id() <= incoming.offer.id()) {
        incoming.offeredAgain();
        return;
      }
      incoming.abandon();
    }
    if (mayFetch.getAsBoolean()) {
      incoming = new SnapshotReceiver(context, from, offer, whole -> install(raft, whole));
      incoming.advance();
    } else {
      context.send(from, AppendAccepted.busy(offer.term(), true));
    }
  }

  void take(Chunk chunk) {
    if (incoming != null) {
      incoming.take(chunk);
    }
  }

  void tick() {
    if (incoming != null) {
      incoming.tick();
    }
  }

  /** Whether the member lacks what it has been offered, even if it has yet to begin fetching. */
  boolean awaited(Raft raft) {
    return raft.log.committed() < neededIndex;
  }

  /** Whether one is being installed, and for no longer than a working disk would need. */
  boolean installingOnTime() {
    return context.installing() && context.now() < installedBy;
  }

  /** Whether a snapshot is arriving, and has not stalled. */
  boolean flowing() {
    return incoming != null && incoming.flowing();
  }

  /** How far a snapshot has arrived, for an operator, or null if none is awaited. */
  @Nullable String progress() {
    return incoming != null && incoming.pulling()
        ? "receiving a snapshot, " + incoming.percent() + "% done"
        : null;
  }

  void close() {
    if (incoming != null) {
      incoming.abandon();
    }
  }

  private void install(Raft raft, SnapshotReceiver whole) {
    // Another leader may have sent the entries meanwhile, and counted on them and on later ones.
    if (raft.leaderState() != null || raft.log.has(whole.offer.position())) {
      whole.abandon();
      return;
    }
    context.become(Phase.INSTALLING);
    installedBy = context.now() + Timing.STUCK_SYNC + whole.size() / SLOWEST_BYTES_PER_MILLI;
    whole.install(
        succeeded -> {
          if (succeeded) {
            long offered = whole.offer.position().index();
            long stored = context.store.position().index();
            Invariant.WRITE_AHEAD.check(
                stored == offered, "a snapshot at entry %d ends at %d", offered, stored);
            raft.close();
            installed.run();
          } else {
            LOG.warn("Shard {}: a snapshot could not be installed", context.spec.id());
            context.become(Phase.JOINED);
          }
        });
  }
}
