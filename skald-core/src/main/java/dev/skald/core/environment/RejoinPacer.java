package dev.skald.core.environment;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Paces a node's return to full work: its replicas take snapshots one at a time, and only once all
 * are level, and its code is warm, do they claim their leaderships, slowly at first. Any thread may
 * use it.
 */
public final class RejoinPacer {
  /** A transfer that stalls gives up its turn after this long. */
  private static final long FETCH_LEASE_MILLIS = 100;

  private static final long LEVEL_MILLIS = 2000;

  /** The first shard that it leads gets its code compiled, so the second waits the longest. */
  private static final long FIRST_CLAIM_GAP_MILLIS = 3000;

  private static final long LEAST_CLAIM_GAP_MILLIS = 200;

  private final AtomicLong appliedWhileCold = new AtomicLong();
  private int fetcher;
  private long fetchingUntil = Long.MIN_VALUE;
  private long nextClaim = Long.MIN_VALUE;
  private long claimGap = FIRST_CLAIM_GAP_MILLIS;
  private boolean hasClaimed;
  private volatile @Nullable Runnable onRefilled;
  private volatile boolean cold;
  private volatile boolean unreliable;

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

  public void setUnreliable(boolean unreliable) {
    this.unreliable = unreliable;
  }

  /** Whether the node keeps turning slow, so that its shards are better off where they are. */
  public boolean unreliable() {
    return unreliable;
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

  /** One of the node's replicas is catching up. */
  public synchronized void behind(long now) {
    nextClaim = Math.max(nextClaim, now + LEVEL_MILLIS);
  }

  /** The node has given up its leaderships, and will take them back as slowly as at first. */
  public synchronized void startOver() {
    claimGap = FIRST_CLAIM_GAP_MILLIS;
    hasClaimed = false;
  }

  /** Takes the node's turn at claiming a leadership, if one is due. */
  public synchronized boolean mayClaim(long now) {
    if (now < nextClaim) {
      return false;
    }
    nextClaim = now + claimGap;
    claimGap = Math.max(LEAST_CLAIM_GAP_MILLIS, claimGap / 2);
    return true;
  }

  /** A claim has been sent. However long the first took to prepare, its gap counts from now. */
  public synchronized void claimed(long now) {
    if (!hasClaimed) {
      hasClaimed = true;
      nextClaim = Math.max(nextClaim, now + FIRST_CLAIM_GAP_MILLIS);
    }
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
