package dev.skald.core.reconfiguration;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import org.jspecify.annotations.Nullable;

/**
 * The upper half of a split while it is being started on one node, which the two halves' loops
 * share. Until it is {@link #over}, the lower half's store stays as it was before the split. A
 * restart therefore replays the split, and no peer can skip it through a snapshot.
 */
public final class SplitChild {
  private static final long OFFER_MILLIS = 1000;

  /** Takes a child to its own loop, with a copy of the store if one could be made. */
  public interface Receiver {
    void take(SplitChild splitChild, Store.@Nullable Export copy);
  }

  public final ShardSpec child;

  /** The parent's last entry before the split, from which the child's log goes on. */
  public final Position base;

  /** Whether the child can't have existed before this process began. */
  public final boolean firstRun;

  private volatile boolean established;

  // These belong to the parent's loop.
  private boolean copying;
  private long nextOffer = Long.MIN_VALUE;

  public SplitChild(ShardSpec child, Position base, boolean firstRun) {
    this.child = child;
    this.base = base;
    this.firstRun = firstRun;
  }

  /** The child has committed an entry of its own, so two of its replicas hold its rows. */
  public void establish() {
    established = true;
  }

  /** Whether the child no longer depends on the parent. Only an established one can have moved. */
  public boolean over(ClusterMap clusterMap) {
    return established
        || clusterMap.topology().shardOf(child.id()).generation() > child.generation();
  }

  /** Offers the child a copy of the parent's store, now and then, once its checkpoints are done. */
  public void offer(Store parent, Receiver childReceiver, long now) {
    if (!copying && now >= nextOffer) {
      copying = true;
      nextOffer = now + OFFER_MILLIS;
      parent.export(
          copy -> {
            copying = false;
            childReceiver.take(this, copy);
          });
    }
  }
}
