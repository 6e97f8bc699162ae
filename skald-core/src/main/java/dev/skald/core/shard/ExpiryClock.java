package dev.skald.core.shard;

import dev.skald.core.backup.Retention;
import dev.skald.core.cluster.Moment;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.context.Environment;
import dev.skald.core.context.ShardClock;
import dev.skald.core.deploy.Agreement;
import dev.skald.core.legacy.Migration;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Store;
import dev.skald.core.replication.Replica;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Rows;
import java.util.function.LongBinaryOperator;

/** Tells a replica's store what time has passed, so that its rows expire without any commit. */
final class ExpiryClock {
  private static final long ANNOUNCE_MILLIS = 500;

  /** What must be kept seldom changes. It is read again after this much time, or of the log. */
  private static final long REVIEW_MILLIS = 30_000;

  private final int node;
  private final Environment env;
  private final Loop loop;
  private final Log log;
  private final Store store;
  private long announceAt = Long.MIN_VALUE;

  private long reviewAt = Long.MIN_VALUE;
  private long reviewedUpTo;
  private boolean hasRecord;

  /**
   * The last time that passed while the node was sure of the retention. Keys expire by this, since
   * it may have been raised while the node was away, and what is dropped can't be brought back.
   */
  private long confirmed;

  /** An empty replica may be given a snapshot at any moment, and can't tell what that must keep. */
  private LongBinaryOperator keepsFrom = (retention, passed) -> 0;

  ExpiryClock(Environment env, Loop loop, Log log, Store store) {
    this.env = env;
    store.keepFrom(0);
    node = env.node();
    this.loop = loop;
    this.log = log;
    this.store = store;
  }

  void tick(ShardSpec spec, ShardClock clock, CommittedState state, Replica.Owner frames) {
    // A learner's clock has no other to check it against.
    if (!spec.isOn(node)) {
      return;
    }
    long passed = clock.passed();
    boolean current =
        env.clusterMap().agreementIsCurrent(new Moment(loop.millis(), loop.wallMillis()));
    Agreement agreement = env.clusterMap().agreement();
    long retention = agreement.retentionOr(env.settings().retention());
    // Until it has the shard's record, a replica can't tell by how much the retention has grown.
    boolean lacksRecord = !hasRecord;
    long advanced = state.time() - reviewedUpTo;
    if (state.time() != 0
        && (loop.millis() >= reviewAt || advanced > (lacksRecord ? 0 : REVIEW_MILLIS))) {
      reviewAt = loop.millis() + REVIEW_MILLIS;
      reviewedUpTo = state.time();
      Rows rows = new Rows(state);
      keepsFrom = Retention.keepsFrom(rows, retention);
      hasRecord = Retention.load(rows, retention).inForce() != 0;
    }
    if (current && !lacksRecord) {
      confirmed = passed;
    }
    // The migration must find every saga that is still stored.
    store.keepFrom(Migration.isDue(state) ? 0 : keepsFrom.applyAsLong(retention, confirmed));
    store.expire(passed);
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
