package dev.skald.core.leader;

import dev.skald.core.call.Calls;
import dev.skald.core.context.Context;

/** Notices when a shard's work is held up, and warns its calls that a burst may follow. */
final class StallWatch {
  /** A wait is a stall if it is this much more than twice the usual. */
  private static final long STALL_MILLIS = 100;

  /** The usual wait is an average over about this long, in which none counts for over a second. */
  private static final double USUAL_OVER_MILLIS = 10_000;

  /**
   * A change of leader with a wait this long is a failure, which builds a backlog. A planned
   * hand-over has no such wait, and a busy moment has no change of leader.
   */
  private static final long OUTAGE_MILLIS = 200;

  /** A wait this long is a failure, whoever leads. */
  private static final long LONG_MILLIS = 2000;

  private static final long RECENT_MILLIS = 1000;

  private final Context context;
  private final Calls calls;
  private int leaderChanges;
  private long leaderChangedAt;
  private long lookedAt;
  private boolean committing;
  private double usualMillis;

  StallWatch(Context context, Calls calls) {
    this.context = context;
    this.calls = calls;
    leaderChanges = context.env.leaders().changes();
    leaderChangedAt = lookedAt = context.loop.millis();
    judgeWait(context.idleMillis());
    judgeOutage(context.idleMillis());
  }

  void sealed() {
    committing = true;
  }

  void committed() {
    committing = false;
  }

  /**
   * Call it before each round of calls. {@code silenceMillis} is the longest that another shard has
   * kept this one waiting.
   */
  void look(long silenceMillis) {
    long now = context.loop.millis();
    if (leaderChanges != context.env.leaders().changes()) {
      leaderChanges = context.env.leaders().changes();
      leaderChangedAt = now;
    }
    long pause = now - lookedAt;
    long commit = committing ? context.batch.ageNanos() / 1_000_000 : 0;
    long wait = Math.max(silenceMillis, Math.max(pause, commit));
    judgeWait(wait);
    if (now - leaderChangedAt < RECENT_MILLIS) {
      judgeOutage(silenceMillis);
    }
    usualMillis += (Math.min(wait, 1000) - usualMillis) * Math.min(pause, 1000) / USUAL_OVER_MILLIS;
    lookedAt = now;
  }

  private void judgeWait(long waitMillis) {
    if (waitMillis > STALL_MILLIS + 2 * usualMillis) {
      calls.stalled(waitMillis);
    }
    if (waitMillis > LONG_MILLIS) {
      calls.outage();
    }
  }

  private void judgeOutage(long waitMillis) {
    if (waitMillis > OUTAGE_MILLIS) {
      calls.outage();
    }
  }
}
