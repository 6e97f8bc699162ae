package dev.skald.core.host;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import org.jspecify.annotations.Nullable;

/**
 * The founding of a split's upper half on one node, which the two halves' loops share. Until it is
 * {@link #over}, the lower half's store stays as it was before the split. A restart therefore
 * replays the split, and no peer can skip it through a snapshot.
 */
final class Birth {
  private static final long OFFER_MILLIS = 1000;

  /** Takes a birth to the child's loop, with a copy of the store if one could be made. */
  interface Nursery {
    void take(Birth birth, Store.@Nullable Export copy);
  }

  final ShardSpec child;

  /** The parent's last entry before the split, from which the child's log goes on. */
  final Position base;

  /** Whether the child can't have existed before this process began. */
  final boolean unprecedented;

  private volatile boolean established;

  // These belong to the parent's loop.
  private boolean copying;
  private long nextOffer = Long.MIN_VALUE;

  Birth(ShardSpec child, Position base, boolean unprecedented) {
    this.child = child;
    this.base = base;
    this.unprecedented = unprecedented;
  }

  /** The child has committed an entry of its own, so two of its replicas hold its rows. */
  void establish() {
    established = true;
  }

  /** Whether the child no longer depends on the parent. Only an established one can have moved. */
  boolean over(ClusterMap clusterMap) {
    return established
        || clusterMap.topology().shardOf(child.id()).generation() > child.generation();
  }

  /** Offers the child a copy of the parent's store, now and then, once its checkpoints are done. */
  void offer(Store parent, Nursery nursery, long now) {
    if (!copying && now >= nextOffer) {
      copying = true;
      nextOffer = now + OFFER_MILLIS;
      parent.export(
          copy -> {
            copying = false;
            nursery.take(this, copy);
          });
    }
  }
}
