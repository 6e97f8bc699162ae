package dev.skald.core.shard;

import dev.skald.core.port.Loop;
import dev.skald.core.port.Store;
import dev.skald.core.replication.Replica;
import dev.skald.core.state.CommittedState;
import java.time.Duration;

/** Tells a replica's store of deletions that it can't carry out until it hears from a leader. */
final class MissedDeletions {
  /** A replica takes less than this to notice that it has no leader, or has fallen behind. */
  private static final long UNNOTICED_MILLIS = 2000;

  private final Loop loop;
  private final Store store;

  /** Its peers answer for a late message that it has missed, but only until they have erased. */
  private final long peersAnswerMillis;

  private long levelAt;

  MissedDeletions(Loop loop, Store store, Duration eraseWithin) {
    this.loop = loop;
    this.store = store;
    peersAnswerMillis = eraseWithin.toMillis() / 5; // Their passes are a quarter of it apart.
  }

  void tick(CommittedState state, Replica replica) {
    long now = loop.wallMillis();
    if (state.time() == 0) {
      levelAt = now; // It has nothing to delete.
      return;
    }
    boolean level = replica.hearsLeader() && !replica.trailing();
    // After a pause, the first messages to be heard are old.
    if (!level || now - levelAt > UNNOTICED_MILLIS) {
      long since = Math.max(state.time(), levelAt - UNNOTICED_MILLIS);
      store.removesLate(since);
      if (now - since > peersAnswerMillis) {
        store.removesLate(Store.UNDATED);
      }
    }
    if (level) {
      levelAt = now;
    }
    state.oldestRecord().ifPresent(store::removesLate);
  }
}
