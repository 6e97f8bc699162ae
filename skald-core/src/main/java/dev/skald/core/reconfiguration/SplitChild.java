package dev.skald.core.reconfiguration;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.state.UpperHalf;
import org.jspecify.annotations.Nullable;

/**
 * The upper half of a split while it is being started on one node, which the two halves' loops
 * share. Every replica that passes the split makes its own copy: the lower half takes no checkpoint
 * while it {@link #needsCopy}, and sends no snapshot until this is {@link #over}.
 */
public final class SplitChild {
  private static final long OFFER_MILLIS = 1000;

  /** The way from a lower half's loop to that of its upper half. */
  public interface Receiver {
    /** Takes a child there, with a copy of the store if one could be made. */
    void take(SplitChild splitChild, Store.@Nullable Export copy);

    /** The store here is past the split that began {@code child}, so it will make no copy. */
    void passed(int child);
  }

  /** How far the child has got on this node. It only goes forward. */
  private enum Stage {
    NEEDS_COPY,

    /** Its rows are durable here, and the saved map names it. */
    COPIED,

    /** It has committed an entry of its own, so a quorum holds its rows. */
    ESTABLISHED
  }

  public final ShardSpec child;

  /** The parent's last entry before the split, from which the child's log goes on. */
  public final Position base;

  /** Whether the child can't have existed before this process began. */
  public final boolean firstRun;

  /** Only the child's loop changes it. */
  private volatile Stage stage = Stage.NEEDS_COPY;

  // These belong to the parent's loop.
  private boolean copying;
  private long nextOffer = Long.MIN_VALUE;

  /** The child of a split entry that has just been applied. */
  public SplitChild(ShardSpec child, Position base, boolean firstRun) {
    this.child = child;
    this.base = base;
    this.firstRun = firstRun;
  }

  /** The child of a split that the parent's store has passed, which it does only once copied. */
  public SplitChild(UpperHalf row) {
    this(row.spec(), new Position(row.term(), 0), false);
    stage = Stage.COPIED;
  }

  /** The child's replica on this node is open, and has got that far. */
  public void reached(Position applied) {
    if (applied.term() > base.term()) {
      stage = Stage.ESTABLISHED;
    } else if (stage == Stage.NEEDS_COPY && applied.equals(base)) {
      stage = Stage.COPIED;
    }
  }

  public boolean needsCopy() {
    return stage == Stage.NEEDS_COPY;
  }

  /** Whether the child no longer depends on the parent. Only an established one can have moved. */
  public boolean over(ClusterMap clusterMap) {
    return stage == Stage.ESTABLISHED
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
