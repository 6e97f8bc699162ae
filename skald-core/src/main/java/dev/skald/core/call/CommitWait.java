package dev.skald.core.call;

/** Notices when marked calls have waited unusually long for their commit. */
final class CommitWait {
  /** The usual wait rises by at most this share of the time that passes, and falls at once. */
  private static final double USUAL_RISE = 0.03;

  private int waiting;

  /** Since when calls have waited with none launched. */
  private long since;

  private double usualMillis;
  private boolean lastOverdue;

  void marked(long now) {
    if (waiting++ == 0) {
      since = now;
      lastOverdue = false;
    }
  }

  /** Returns whether the commit that let this call out was overdue. */
  boolean launched(long now) {
    long waited = now - since;
    // The other calls of the same commit follow at once, and say nothing more.
    if (waited > 1) {
      lastOverdue = overdue(now);
      usualMillis = Math.min((double) waited, usualMillis + USUAL_RISE * waited);
    }
    waiting--;
    since = now;
    return lastOverdue;
  }

  boolean overdue(long now) {
    return waiting > 0 && now - since > 2 * usualMillis + Lateness.LATE_MILLIS;
  }
}
