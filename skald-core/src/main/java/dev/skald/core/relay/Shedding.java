package dev.skald.core.relay;

import java.util.SplittableRandom;

/**
 * How much of its load a router turns away, because it is slower than the others. The router
 * decides, and sheds a few hosts at a time, so they never move as a herd. It takes them back far
 * more slowly. It is compared with the median, so half of the routers never shed anything.
 */
final class Shedding {
  /** Hosts are dealt into this many lots, which leave in order. */
  private static final int LOTS = 16;

  private static final double SLOW_RATIO = 1.5;
  private static final double QUICK_RATIO = 1.25;

  /** A smaller excess is not worth a move, whatever the ratio. */
  private static final long LEAST_EXCESS_NANOS = 3_000_000;

  private static final double NANOS_TO_SHED_A_LOT = 2e9 / LOTS;
  private static final double NANOS_TO_REGAIN_A_LOT = 30e9 / LOTS;

  /** A stalled router has fewer ticks, so time counts instead, but a long pause proves nothing. */
  private static final long LONGEST_STEP_NANOS = 100_000_000;

  /** Half a second's slowness sheds nothing, unless it comes again. */
  private static final double FEWEST_LOTS = -LOTS / 4.0;

  private final int self;
  private double lots = FEWEST_LOTS;
  private long tickedAt;
  private boolean shedsClients;

  Shedding(int self) {
    this.self = self;
  }

  /** Takes how long this router takes to answer the others, and how long the median one does. */
  void tick(long ownNanos, long typicalNanos, long now) {
    long step = Math.clamp(now - tickedAt, 0, LONGEST_STEP_NANOS);
    tickedAt = now;
    boolean matters = typicalNanos > 0 && ownNanos - typicalNanos >= LEAST_EXCESS_NANOS;
    if (matters && ownNanos > SLOW_RATIO * typicalNanos) {
      lots = Math.min(LOTS, lots + step / NANOS_TO_SHED_A_LOT);
    } else if (!matters || ownNanos < QUICK_RATIO * typicalNanos) {
      lots = Math.max(FEWEST_LOTS, lots - step / NANOS_TO_REGAIN_A_LOT);
    }
    shedsClients = lots > (shedsClients ? LOTS / 4 : LOTS / 2);
  }

  boolean sheds(int host) {
    return new SplittableRandom((long) self << 32 | host).nextInt(LOTS) < Math.round(lots);
  }

  boolean shedsClients() {
    return shedsClients;
  }

  /** From 0 to 1. */
  double share() {
    return Math.max(0, lots) / LOTS;
  }
}
