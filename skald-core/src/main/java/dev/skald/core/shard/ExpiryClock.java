package dev.skald.core.shard;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.context.ShardClock;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Store;
import dev.skald.core.replication.Replica;

/** Tells a replica's store what time has passed, so that its rows expire without any commit. */
final class ExpiryClock {
  private static final long ANNOUNCE_MILLIS = 500;

  private final int node;
  private final Loop loop;
  private final Log log;
  private final Store store;
  private long announceAt = Long.MIN_VALUE;

  ExpiryClock(int node, Loop loop, Log log, Store store) {
    this.node = node;
    this.loop = loop;
    this.log = log;
    this.store = store;
  }

  void tick(ShardSpec spec, ShardClock clock, Replica.Owner frames) {
    // A learner's clock has no other to check it against.
    if (!spec.isOn(node)) {
      return;
    }
    store.expire(clock.passed());
    // Clocks' readings ride on Raft's messages, and replicas whose disks are all full send none.
    if (log.trouble() != null && loop.millis() >= announceAt) {
      announceAt = loop.millis() + ANNOUNCE_MILLIS;
      for (int peer : spec.nodes()) {
        if (peer != node) {
          loop.send(peer, frames.newFrame(0).toBytes());
        }
      }
    }
  }
}
