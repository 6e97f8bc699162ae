package dev.skald.core.pace;

/**
 * Keeps calls under a number a second. A token bucket spreads them as they are marked, and a count
 * of the last second bounds them however commits then bunch them. Held-back calls pause to make up
 * for any bunch that leaves, so that the count need not stop new ones.
 */
final class Ceiling {
  // The parts of the ceiling that are used on average, and in any one second. The rest allows for
  // uneven delays on the way to the service.
  private static final double PACE = 0.95;
  private static final double PEAK = 0.98;

  /** New calls come in clumps. The bucket holds this many seconds of calls, half of it for them. */
  private static final double BURST_SECONDS = 0.05;

  /** A bunch is made up for, as far as this many seconds of the pace. */
  private static final double MOST_DEBT_SECONDS = 0.5;

  /** Under this many calls a second, rounding down would take much of the pace, or all of it. */
  static final double FEW = 4;

  private final LastSecond lastSecond;
  private double perSecond;
  private double tokens;
  private long filledAt;

  /** How many calls have left ahead of the pace. */
  private double debt;

  /** The calls that are marked and have not left. */
  private int marked;

  Ceiling(long now) {
    filledAt = now;
    lastSecond = new LastSecond(now);
  }

  /** Counts calls that have been marked and that have left, under a ceiling of so many a second. */
  void advance(int marks, int left, double ceiling, long now) {
    perSecond = ceiling;
    double earned = pace() * Math.max(0, now - filledAt) / 1000;
    filledAt = Math.max(filledAt, now);
    tokens = Math.clamp(tokens + earned - marks, -2 * chance(), 1 + burst());
    debt = Math.clamp(debt + left - earned, 0, 1 + pace() * MOST_DEBT_SECONDS);
    marked += marks - left;
    lastSecond.add(filledAt, left);
  }

  /** So many marked calls will never leave. */
  void forget(int marks) {
    marked -= marks;
  }

  /** Nodes that begin to catch up together must not each have a whole call in hand. */
  void empty(double partOfACall) {
    tokens = Math.min(tokens, burst()) + partOfACall;
  }

  /** An earlier leader's new calls may have run ahead of the pace, so these may not do so again. */
  void overdraw() {
    tokens -= 2 * chance();
  }

  /** Calls a second, of all kinds together. */
  double pace() {
    return PACE * perSecond;
  }

  double burst() {
    return pace() * BURST_SECONDS;
  }

  boolean isFull() {
    return tokens >= 1 + 0.9 * burst();
  }

  boolean hasRoomForNew() {
    return hasRoom(-2 * chance(), PEAK * perSecond);
  }

  boolean hasRoomForHeld() {
    return debt <= burst() && hasRoom(burst() / 2, mostWithHeld());
  }

  /** Calls a second, of all kinds together, while held-back ones take all that they may. */
  double paceWithHeld() {
    return Math.min(pace(), mostWithHeld());
  }

  private double mostWithHeld() {
    return PEAK * perSecond - Math.max((PEAK - PACE) / 2 * perSecond, 2 * chance());
  }

  /** How many new calls come together by chance. At a low rate that is more than a burst. */
  private double chance() {
    return Math.max(0, 0.6 * Math.sqrt(perSecond) - 2);
  }

  private boolean hasRoom(double spareTokens, double mostInASecond) {
    double most = perSecond < FEW ? mostInASecond : mostInASecond - 0.5;
    return tokens >= 1 + spareTokens && lastSecond.count() + marked < most;
  }
}
