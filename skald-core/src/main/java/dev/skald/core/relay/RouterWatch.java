package dev.skald.core.relay;

import dev.skald.core.routing.Leaders;
import java.util.List;

/**
 * What a node knows of one router, which it asks ten times a second. That also keeps their link
 * open. Times are the asker's ticks, so a node that was paused itself blames nobody.
 */
final class RouterWatch {
  /** From the worst to the best. */
  enum Standing {
    /** It is closed, its connection has broken, or it has been silent for seconds. */
    GONE,
    SILENT,
    STARTING,
    /** It answers, but slowly. */
    LATE,
    /** It answers in time, but asks this host to find a quicker router. */
    SLOW,
    /** It answers promptly again, though it did not a moment ago. */
    RECOVERING,
    STEADY;

    boolean atLeast(Standing other) {
      return compareTo(other) >= 0;
    }
  }

  private static final int ASK_TICKS = 100 / Leaders.TICK_MILLIS;

  /** Well under the {@link FailureDetector}'s patience, or it would blame a router's hosts. */
  private static final int LATE_TICKS = 280 / Leaders.TICK_MILLIS;

  static final int SILENT_TICKS = 400 / Leaders.TICK_MILLIS;
  private static final int RECOVERY_TICKS = 2000 / Leaders.TICK_MILLIS;
  private static final int GONE_TICKS = 3000 / Leaders.TICK_MILLIS;
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** A longer round trip is a stall, and counts as this. */
  private static final long LONGEST_TRIP_NANOS = 100_000_000;

  final int node;
  private final long watchedSince;
  private long nextAsk;
  private long answeredAsk = NEVER;
  private long heardAt = NEVER;
  private long failedAt = NEVER;

  // One question at a time is timed.
  private long timedAsk = NEVER;
  private long timedAtNanos;
  private long roundTripNanos;

  private RouterStanding offer = RouterStanding.READY;
  private long reverseTripNanos;
  private long delayNanos;
  private List<Integer> hosts = List.of();
  private Standing standing = Standing.SILENT;

  RouterWatch(int node, long now) {
    this.node = node;
    watchedSince = nextAsk = now;
  }

  /** As of the last {@link #review}. */
  Standing standing() {
    return standing;
  }

  /** The hosts that have chosen it, as it last told a router. */
  List<Integer> hosts() {
    return hosts;
  }

  /** Whether it has neither answered nor been given up yet. */
  boolean unknown() {
    return heardAt == NEVER && standing != Standing.GONE;
  }

  /** The mean of the last second or so, or 0. */
  long roundTripNanos() {
    return roundTripNanos;
  }

  /** How long this node takes to answer that router, as that last said. */
  long reverseTripNanos() {
    return reverseTripNanos;
  }

  void asked(Beacon.Ask ask) {
    reverseTripNanos = ask.tripNanos();
  }

  /** As in its last {@link Beacon.Answer}. */
  long delayNanos() {
    return delayNanos;
  }

  boolean takeTurnToAsk(long now, long nanos) {
    boolean due = now >= nextAsk;
    if (due && timedAsk <= answeredAsk) {
      timedAsk = now;
      timedAtNanos = nanos;
    }
    nextAsk = due ? now + ASK_TICKS : nextAsk;
    return due;
  }

  void askSoon() {
    nextAsk = NEVER;
  }

  /** Returns whether its hosts have changed. */
  boolean answered(Beacon.Answer answer, long now, long nanos) {
    if (answer.tick() < Math.max(answeredAsk, watchedSince) || answer.tick() > now) {
      return false; // It has been overtaken, or is for an earlier run of this node.
    }
    if (answer.tick() == timedAsk && answeredAsk < timedAsk) {
      time(Math.min(nanos - timedAtNanos, LONGEST_TRIP_NANOS));
    }
    answeredAsk = answer.tick();
    heardAt = now;
    offer = answer.offer();
    delayNanos = answer.delayNanos();
    boolean changed = !hosts.equals(answer.hosts());
    hosts = answer.hosts();
    return changed;
  }

  /** One stall moves the mean only a little, and slowness that lasts moves it all the way. */
  private void time(long trip) {
    roundTripNanos =
        roundTripNanos == 0
            ? trip
            : roundTripNanos + (Math.min(trip, 5 * roundTripNanos) - roundTripNanos) / 8;
  }

  void connectionLost() {
    offer = RouterStanding.CLOSED;
  }

  /** Returns whether its standing has changed. */
  boolean review(long now) {
    Standing before = standing;
    if (offer == RouterStanding.CLOSED || now - Math.max(heardAt, watchedSince) > GONE_TICKS) {
      standing = Standing.GONE;
    } else if (now - heardAt > SILENT_TICKS) {
      standing = Standing.SILENT;
    } else if (offer == RouterStanding.STARTING) {
      standing = Standing.STARTING;
    } else if (now - answeredAsk > LATE_TICKS) {
      standing = Standing.LATE;
    } else if (offer == RouterStanding.SLOW) {
      standing = Standing.SLOW;
    } else {
      standing = now - failedAt > RECOVERY_TICKS ? Standing.STEADY : Standing.RECOVERING;
    }
    if (!standing.atLeast(Standing.RECOVERING) && heardAt != NEVER) {
      failedAt = now;
    }
    return standing != before;
  }
}
