package dev.skald.core.call;

/**
 * A token bucket that holds one shard's calls to one service under a ceiling. Its size and one
 * second's refill add up to the ceiling. A paced call reserves a token when it is marked, and every
 * call takes one when it leaves. So no second has more paced calls than the ceiling allows, however
 * slow commits bunch them, and calls that are not paced use up the room of those that are.
 */
final class Budget {
  /** The promise is one and a half. The rest allows for uneven delays on the way. */
  private static final double CEILING = 1.45;

  /** New calls come in clumps. The bucket holds this many seconds of calls, half of it for them. */
  private static final double BURST_SECONDS = 0.05;

  /** Tokens wait in the bucket for a commit. Were that to cost any more, no backlog would drain. */
  private static final double LEAST_PACE = 1.2;

  private final double share;
  private final LastSecond lastSecond;

  /** Until when the bucket is too large to keep the ceiling by itself, as after slow commits. */
  private long oversizedUntil = Long.MIN_VALUE;

  private double ceiling;
  private double pace;
  private double tokens;
  private long filledAt;

  /** The calls that are marked and have not left, and since when none has left. */
  private int marked;

  private long markedSince;
  private double usualCommitMillis;
  private long averagedMillis;

  /** {@code share} is the shard's part of all hashes. */
  Budget(double share, long now) {
    this.share = share;
    filledAt = now;
    lastSecond = new LastSecond(now);
  }

  void advance(long now, double normalRate) {
    double seconds = BURST_SECONDS + usualCommitMillis / 1000;
    lastSecond.advance(now);
    ceiling = CEILING * normalRate;
    // Only whole calls go, so a second may have one more or less. Over many shards that evens out.
    pace = (ceiling - share / 2) / (1 + seconds);
    if (pace < LEAST_PACE * normalRate) {
      pace = LEAST_PACE * normalRate;
      oversizedUntil = now + 1000;
    }
    tokens = Math.min(1 + seconds * pace, tokens + pace * (now - filledAt) / 1000);
    filledAt = now;
  }

  /** Shards that begin to catch up together must not each have a whole call in hand. */
  void empty() {
    tokens = Math.min(tokens, BURST_SECONDS * pace + 0.5);
  }

  /** Calls a second, of all kinds together. */
  double pace() {
    return pace;
  }

  boolean hasRoomForNew(int calls) {
    return room() >= calls;
  }

  boolean hasRoomForHeld() {
    return room() >= 1 + pace * BURST_SECONDS / 2;
  }

  private double room() {
    double free = tokens - marked;
    return filledAt < oversizedUntil ? Math.min(free, ceiling + 1 - lastSecond.count()) : free;
  }

  /**
   * How many new calls may wait for the budget: two bursts, or what chance brings a quiet shard.
   */
  int longestQueue() {
    return 8 + (int) (2 * BURST_SECONDS * pace);
  }

  /** For how long a commit that is overdue has kept marked calls from leaving, or 0. */
  long heldUpMillis(long now) {
    long waited = marked == 0 ? 0 : now - markedSince;
    return waited > usualCommitMillis + Pacer.HOLD_UP_MILLIS ? waited : 0;
  }

  void marked(long now) {
    lastSecond.allowed(1);
    if (marked++ == 0) {
      markedSince = now;
    }
  }

  void launched(long markedAt, long now) {
    // An average that rises over five seconds and falls in one, so that a hold-up counts for
    // little.
    long step = Math.min(now - markedSince, Pacer.HOLD_UP_MILLIS);
    double change = Math.min(now - markedAt - usualCommitMillis, Pacer.HOLD_UP_MILLIS);
    averagedMillis = Math.min(averagedMillis + step, 5000);
    usualCommitMillis += change * step / Math.clamp(averagedMillis, 1, change > 0 ? 5000 : 1000);
    marked--;
    lastSecond.made(now, 1);
    markedSince = now;
    // The rush after a hold-up that is too short to notice must be made up for, but no more.
    tokens = Math.max(tokens - 1, -pace * 2 * Pacer.HOLD_UP_MILLIS / 1000);
  }
}
