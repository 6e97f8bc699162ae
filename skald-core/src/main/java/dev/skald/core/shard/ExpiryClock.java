package dev.skald.core.shard;

import dev.skald.core.backup.Retention;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.context.ShardClock;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Store;
import dev.skald.core.replication.Replica;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Rows;
import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;

/** Tells a replica's store what time has passed, so that its rows expire without any commit. */
final class ExpiryClock {
  private static final long ANNOUNCE_MILLIS = 500;

  /** What must be kept seldom changes, and to learn of it late only keeps rows for longer. */
  private static final long REVIEW_MILLIS = 30_000;

  private final int node;
  private final LongSupplier retentionMillis;
  private final Loop loop;
  private final Log log;
  private final Store store;
  private long announceAt = Long.MIN_VALUE;

  private long reviewAt = Long.MIN_VALUE;

  /** An empty replica may be given a snapshot at any moment, and can't tell what that must keep. */
  private LongBinaryOperator keepsFrom = (retention, passed) -> 0;

  ExpiryClock(int node, LongSupplier retentionMillis, Loop loop, Log log, Store store) {
    this.retentionMillis = retentionMillis;
    store.keepFrom(0);
    this.node = node;
    this.loop = loop;
    this.log = log;
    this.store = store;
  }

  void tick(ShardSpec spec, ShardClock clock, CommittedState state, Replica.Owner frames) {
    // A learner's clock has no other to check it against.
    if (!spec.isOn(node)) {
      return;
    }
    if (loop.millis() >= reviewAt && state.time() != 0) {
      reviewAt = loop.millis() + REVIEW_MILLIS;
      keepsFrom = Retention.keepsFrom(new Rows(state), retentionMillis.getAsLong());
    }
    store.keepFrom(keepsFrom.applyAsLong(retentionMillis.getAsLong(), clock.passed()));
    store.expire(clock.passed());
    // Clocks' readings ride on Raft's messages, and replicas whose disks are all full send none.
    // Nor do followers send each other any, though the next leader must know whose clock is wrong.
    if (loop.millis() >= announceAt && (log.trouble() != null || clock.disputed())) {
      announceAt = loop.millis() + ANNOUNCE_MILLIS;
      for (int peer : spec.nodes()) {
        if (peer != node) {
          loop.send(peer, frames.newFrame(0).toBytes());
        }
      }
    }
  }
}
