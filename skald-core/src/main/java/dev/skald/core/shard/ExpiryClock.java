package dev.skald.core.shard;

import dev.skald.core.backup.Retention;
import dev.skald.core.cluster.Moment;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.environment.Environment;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Store;
import dev.skald.core.replication.Replica;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Rows;
import dev.skald.core.time.Gaps;
import dev.skald.core.time.Leaps;
import dev.skald.core.time.ShardClock;
import dev.skald.core.time.SteadyTime;
import org.jspecify.annotations.Nullable;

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
  private Leaps leaps = Leaps.NONE;

  // The shard's gaps, with the index and the time at which they were read.
  private Gaps gaps = Gaps.NONE;
  private long gapsReadAt;
  private long gapsReadUpTo;

  /**
   * Null until the shard has one. Without it, nothing tells by how much the retention has grown.
   */
  private @Nullable Retention record;

  ExpiryClock(Environment env, Loop loop, Log log, Store store) {
    this.env = env;
    store.keepFrom(0);
    node = env.node();
    this.loop = loop;
    this.log = log;
    this.store = store;
  }

  void tick(
      ShardSpec spec,
      ShardClock clock,
      CommittedState state,
      Replica replica,
      Replica.Owner frames) {
    // A learner's clock has no other to check it against.
    if (!spec.isOn(node)) {
      return;
    }
    long passed = clock.passed();
    if (passed != 0) {
      clock.steady.note(Math.max(passed, state.time()), loop.elapsedMillis());
    }
    // A full disk can't follow its log, and expiry is what frees it.
    boolean follows = (replica.caughtUp() && !replica.trailing()) || log.trouble() != null;
    if (follows
        && env.clusterMap().agreementIsCurrent(new Moment(loop.millis(), loop.wallMillis()))) {
      store.keepFrom(keepsFrom(state, clock.steady, passed));
    } else {
      // The retention may have been raised meanwhile, and what is dropped can't be brought back.
      reviewAt = Long.MIN_VALUE;
    }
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

  private long keepsFrom(CommittedState state, SteadyTime steady, long passed) {
    long retention = env.clusterMap().agreement().retentionOr(env.settings().retention());
    boolean recorded = record != null && record.inForce() == retention;
    if (state.time() != 0
        && (loop.millis() >= reviewAt
            || state.time() - reviewedUpTo > (recorded ? REVIEW_MILLIS : 0))) {
      reviewAt = loop.millis() + REVIEW_MILLIS;
      reviewedUpTo = state.time();
      Rows rows = new Rows(state);
      Retention stored = Retention.load(rows, retention);
      record = stored.inForce() == 0 ? null : stored;
      leaps = Leaps.load(rows);
    }
    if (passed != 0) {
      steady.inherit(leaps, Math.max(passed, state.time()), loop.elapsedMillis());
    }
    long time = steady.of(passed, loop.elapsedMillis(), retention);
    return record == null
        ? 0
        : despiteGaps(state, record.keepsFrom(retention, time), record.inForce());
  }

  private long despiteGaps(CommittedState state, long keptFrom, long retention) {
    if (keptFrom > Gaps.leastExpiryFrom(gapsReadUpTo, retention) && state.applied() != gapsReadAt) {
      gaps = Gaps.load(new Rows(state)).with(state.dates(), retention);
      gapsReadAt = state.applied();
      gapsReadUpTo = state.time();
    }
    long kept = gaps.keepsFrom(keptFrom);
    // The entry that opens a later term may yet say that the last batch was dated in the past.
    boolean awaitsVerdict = state.position().term() < log.term() && !state.dates().isEmpty();
    return awaitsVerdict ? Math.min(kept, state.dates().first() + retention) : kept;
  }
}
