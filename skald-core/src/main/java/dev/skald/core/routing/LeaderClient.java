package dev.skald.core.routing;

/**
 * One sender's wait for answers from a shard's leader: where to send, and when to send again.
 * Parcels, clients' requests, permits and reports to the directory all reach their leaders this
 * way. Use it on one loop.
 */
public final class LeaderClient {
  private static final long FIRST_TIMEOUT_MILLIS = 400;
  private static final long LONGEST_TIMEOUT_MILLIS = 1000;

  /**
   * A node can be alive while one of its shards is not, as when that shard's loop is stuck. After
   * this much silence the next replica is tried, which will say if the leader is unchanged.
   */
  private static final long GIVE_UP_MILLIS = 1000;

  /** While replicas elect a leader they redirect to each other, and are asked this often. */
  private static final long REDIRECT_MILLIS = 50;

  /** What the sender should do about what it has sent. */
  public enum Advice {
    WAIT,
    /** It may have been lost on the way, though the leader seems to be the same. */
    REPEAT,
    /** The leader, or the way to it, has changed. Send it all again, to {@link #node}. */
    START_OVER
  }

  private final Leaders leaders;
  private int shard;
  private int node = Leaders.NOBODY;
  private int losses;
  private long silentSince;
  private long sentAt;
  private long timeoutMillis = FIRST_TIMEOUT_MILLIS;

  public LeaderClient(Leaders leaders) {
    this.leaders = leaders;
  }

  /** Begins a wait, when nothing else is unanswered. Returns the node to send to. */
  public int begin(int shard, long now) {
    this.shard = shard;
    aim();
    answered(now);
    return node;
  }

  /** The node that this sender takes for the leader. */
  public int node() {
    return node;
  }

  /** The leader has answered, or owes no answer just now. */
  public void answered(long now) {
    silentSince = sentAt = now;
    timeoutMillis = FIRST_TIMEOUT_MILLIS;
  }

  /** {@code from} says that it does not lead, so what was sent there is lost. */
  public void redirected(int from, long now) {
    if (from == node) {
      silentSince = now;
      timeoutMillis = Math.min(timeoutMillis, now - sentAt + REDIRECT_MILLIS);
    }
  }

  /** Call it at every tick for as long as anything is unanswered. */
  public Advice poll(long now) {
    leaders.liveness().await(node);
    if (leaders.liveness().isDown(node)) {
      leaders.doubt(shard, node, Leaders.NOBODY);
    } else if (now - silentSince >= GIVE_UP_MILLIS) {
      silentSince = now;
      leaders.guessPast(shard, node);
    }
    if (leaders.of(shard) != node || leaders.liveness().losses(node) > losses) {
      begin(shard, now);
      return Advice.START_OVER;
    }
    if (now - sentAt < timeoutMillis) {
      return Advice.WAIT;
    }
    sentAt = now;
    timeoutMillis = Math.clamp(2 * timeoutMillis, FIRST_TIMEOUT_MILLIS, LONGEST_TIMEOUT_MILLIS);
    return Advice.REPEAT;
  }

  private void aim() {
    node = leaders.of(shard);
    losses = leaders.liveness().losses(node);
  }
}
