package dev.skald.core.replication;

import dev.skald.core.replication.RaftMessage.AppendEntries;

/** What a follower knows of its leader. The latest is kept after the role has ended. */
final class FollowerState implements Role {
  /** How long a word of its lag stands. On a starved node, any time would pass between ticks. */
  private static final int LAG_TICKS = 3;

  /** The last news of the leader. */
  private enum News {
    HEARD,

    /** Its connection has broken, or it has restarted. */
    SUSPECTED,

    /** It has stepped down, so any more of its appends are late ones. */
    RESIGNED
  }

  final int term;
  private final int leader;
  private News news = News.HEARD;
  private long heardAt;

  // As the leader last said.
  private long committed;
  private boolean allInSync;
  private Lag lag = Lag.NONE;
  private int lagTicksLeft;

  /** As this follower last said. */
  Readiness readiness = Readiness.FOLLOWING;

  FollowerState(int term, int leader) {
    this.term = term;
    this.leader = leader;
  }

  @Override
  public int leader() {
    return leader;
  }

  void heard(AppendEntries request, long now) {
    learn(News.HEARD);
    heardAt = now;
    committed = request.committed();
    allInSync = request.allInSync();
  }

  void suspect() {
    learn(News.SUSPECTED);
  }

  void resign() {
    learn(News.RESIGNED);
  }

  private void learn(News next) {
    news = Invariant.transition(news, next, news != News.RESIGNED);
  }

  boolean resigned() {
    return news == News.RESIGNED;
  }

  boolean heardWithin(long millis, long now) {
    return news == News.HEARD && now - heardAt <= millis;
  }

  long heardAt() {
    return heardAt;
  }

  long committed() {
    return committed;
  }

  boolean allInSync() {
    return allInSync;
  }

  void lagging(Lag lag) {
    this.lag = lag;
    lagTicksLeft = LAG_TICKS;
  }

  void tick() {
    lagTicksLeft = Math.max(0, lagTicksLeft - 1);
  }

  Lag lag() {
    return lagTicksLeft > 0 ? lag : Lag.NONE;
  }

  @Override
  public String toString() {
    return "FOLLOWER";
  }
}
