package dev.skald.core.scheduler;

/**
 * Judges by its delay whether a queue gets more than it can serve. It is the one signal on which
 * work is refused for want of time.
 *
 * <p>A long queue is not enough. After a pause or a burst the delay is high but falling, and the
 * queue is best left to drain. A queue is congested once its delay has gone on rising, and from
 * then on it should take only what it can serve within the target delay.
 */
public final class Congestion {
  /** The delay to which a congested queue is held. */
  public static final long TARGET_MILLIS = 50;

  /** A delay that is too long even if it is falling. */
  public static final long LIMIT_MILLIS = 1000;

  /** A queue that holds more than it can serve in this time is congested without more ado. */
  private static final long FLOODED_MILLIS = 500;

  /** The delay is sampled this often, and the rate of service is an average over as long. */
  private static final long SAMPLE_MILLIS = 200;

  /** Congestion begins after this many rises, and ends after as many calm samples. */
  private static final int SAMPLES = 3;

  private final long smallestFlood;
  private boolean congested;
  private long sampledAt;
  private long sampledDelay;
  private double rises;
  private long troubledAt;

  private long observedAt;
  private long served;
  private double servedPerMilli;

  // When the delay was last within the target, the rate then, and what has been served since.
  private long calmAt;
  private double calmPerMilli;
  private long servedSinceCalm;

  /** How much more the queue must serve before a rising delay shows that it can't keep up. */
  private long warmUpLeft;

  /** For a queue that is judged only by its delay. */
  public Congestion(long now) {
    this(now, 0, Long.MAX_VALUE);
  }

  /**
   * For a queue that is also congested as soon as it is flooded.
   *
   * @param warmUp until it has served this much, which may be far slower than the rest, only a
   *     delay over {@link #LIMIT_MILLIS} makes it congested
   * @param smallestFlood less than this is no flood. The rate of a queue with little to do says
   *     nothing of what it could serve.
   */
  public Congestion(long now, long warmUp, long smallestFlood) {
    this.smallestFlood = smallestFlood;
    warmUpLeft = warmUp;
    sampledAt = observedAt = calmAt = now;
  }

  /** The queue has served that much, in any unit that {@link #excessMillis} is also given. */
  public void served(long amount) {
    served += amount;
    servedSinceCalm += amount;
    warmUpLeft = Math.max(0, warmUpLeft - amount);
  }

  /** Call it at each tick, with how long the oldest entry has waited. */
  public void observe(long now, long delayMillis) {
    long elapsed = now - observedAt;
    if (elapsed > 0) {
      double weight = Math.min(1, (double) elapsed / SAMPLE_MILLIS);
      servedPerMilli += weight * ((double) served / elapsed - servedPerMilli);
      served = 0;
      observedAt = now;
    }
    if (delayMillis <= TARGET_MILLIS) {
      calmAt = now;
      calmPerMilli = servedPerMilli;
      servedSinceCalm = 0;
      rises = 0;
      sampledAt = now;
      sampledDelay = delayMillis;
      congested &= now - troubledAt < SAMPLES * SAMPLE_MILLIS;
      return;
    }
    troubledAt = now;
    if (now - sampledAt >= SAMPLE_MILLIS) {
      // A fall counts for less, or a queue that is as long as its clients are many would stand.
      rises = delayMillis >= sampledDelay ? rises + 1 : Math.max(0, rises - 0.25);
      sampledAt = now;
      sampledDelay = delayMillis;
    }
    congested |= (rises >= SAMPLES && warmUpLeft == 0) || delayMillis > LIMIT_MILLIS;
  }

  public boolean congested() {
    return congested;
  }

  /**
   * Whether congestion is what made an entry wait that long. The state outlasts its cause, and a
   * queue that is served at once has room, however little it was lately asked to serve.
   */
  public boolean holdsUp(long delayMillis) {
    return congested && delayMillis >= TARGET_MILLIS / 2;
  }

  /**
   * For how long nothing more should join the queue, or 0 if it has room. {@code queued} is what it
   * holds, and {@code delayMillis} is how long the oldest of that has waited.
   */
  public long excessMillis(long queued, long delayMillis) {
    congested |= delayMillis > 2 * TARGET_MILLIS && flooded(queued);
    if (!holdsUp(delayMillis)) {
      return 0;
    }
    // The oldest entry's wait tells of the past. What a newcomer would wait follows from the rate.
    double wait = Math.min(LIMIT_MILLIS, queued / Math.max(servedPerMilli, Double.MIN_NORMAL));
    if (wait <= TARGET_MILLIS) {
      return 0;
    }
    troubledAt = observedAt;
    return (long) Math.ceil(wait - TARGET_MILLIS);
  }

  /** The rate is the better of two, since a stall lowers one and a pause before it the other. */
  private boolean flooded(long queued) {
    long stood = observedAt - calmAt;
    return warmUpLeft == 0
        && queued >= smallestFlood
        && stood >= TARGET_MILLIS
        && queued > FLOODED_MILLIS * Math.max(calmPerMilli, (double) servedSinceCalm / stood);
  }
}
