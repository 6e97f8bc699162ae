package dev.skald.core.environment;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * How far a node has come in its return to full work: whether its code is warm, its disk is whole,
 * and which of its replicas may take a snapshot. Any thread may use it.
 */
public final class RejoinPacer {
  /** A transfer that stalls gives up its turn after this long. */
  private static final long FETCH_LEASE_MILLIS = 100;

  private final AtomicLong appliedWhileCold = new AtomicLong();
  private int fetcher;
  private long fetchingUntil = Long.MIN_VALUE;
  private volatile @Nullable Runnable onRefilled;
  private volatile boolean cold;

  /** Says whether the node's code is still being compiled. Call it first before any loop runs. */
  public void setCold(boolean cold) {
    this.cold = cold;
  }

  /** One of the node's replicas has applied a batch. */
  public void applied(int bytes) {
    if (cold) {
      appliedWhileCold.addAndGet(bytes);
    }
  }

  /** In bytes. Its rate tells a follower how busy its shards are. */
  public long appliedWhileCold() {
    return appliedWhileCold.get();
  }

  public boolean cold() {
    return cold;
  }

  /** Takes or keeps the node's turn at fetching a snapshot, unless another shard has it. */
  public synchronized boolean mayFetch(int shard, long now) {
    if (shard != fetcher && now < fetchingUntil) {
      return false;
    }
    fetcher = shard;
    fetchingUntil = now + FETCH_LEASE_MILLIS;
    return true;
  }

  /** Whether the node once started without its log or its map, and has not been whole since. */
  public boolean refilling() {
    return onRefilled != null;
  }

  /** Call it before any loop runs. */
  public void beginRefilling(Runnable onRefilled) {
    this.onRefilled = onRefilled;
  }

  /** The node is whole. Only the first loop calls it. */
  public void endRefilling() {
    Runnable listener = onRefilled;
    onRefilled = null;
    if (listener != null) {
      listener.run();
    }
  }
}
