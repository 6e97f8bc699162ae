package dev.skald.core.lease;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * Dates one node's attempts by when they reached their service, which is when it counts them
 * against its rate. Only an answer shows that: the attempt arrived as long before it as the
 * action's quickest answers take. Until then it keeps its permit, for the longest of {@link #WAITS}
 * that does not cost the action much of its rate.
 */
public final class Arrivals {
  /** After one of these many milliseconds, an attempt with no answer is taken to have arrived. */
  private static final long[] WAITS = {150, 1000, 5000};

  private static final int LONGEST = WAITS.length - 1;

  /** The most by which a wait may put off the return of permits, on average. */
  private static final double MOST_COST_MILLIS = 300;

  private static final double AVERAGED_MILLIS = 10_000;

  /** The longest wait is for actions that have ended this often, and never for undos. */
  private static final int PROVEN = 8;

  /** A quick answer is remembered for between one and two such periods. */
  private static final long PERIOD_MILLIS = 60_000;

  private record Kind(String action, boolean undo) {}

  /** How long one kind of attempt has lately taken. */
  private static final class Timings {
    final double[] costs = new double[WAITS.length];
    long count;
    double weight;
    long firstAt;
    long lastAt;
    long periodBegan;
    long quickest;
    long quickestBefore;

    void add(long millis, long now) {
      if (count == 0 || now - lastAt > PERIOD_MILLIS) {
        firstAt = lastAt = periodBegan = now;
        quickest = quickestBefore = millis;
        weight = 0;
      } else if (now - periodBegan > PERIOD_MILLIS) {
        periodBegan = now;
        quickestBefore = quickest;
        quickest = millis;
      }
      count++;
      quickest = Math.min(quickest, millis);
      weight = 1 + weight * StrictMath.exp((lastAt - now) / AVERAGED_MILLIS);
      lastAt = now;
      // A permit counts for a second anyway, so the service's own time is free up to that.
      long ifAwaited = millis - Math.min(1000, Math.min(quickest, quickestBefore));
      for (int i = 0; i < WAITS.length; i++) {
        costs[i] += ((millis < WAITS[i] ? ifAwaited : WAITS[i]) - costs[i]) / weight;
      }
    }

    /** The first answers may all have been held up, so they prove nothing. */
    long serviceMillis(long now) {
      return now - firstAt < 1000 ? 0 : Math.min(quickest, quickestBefore);
    }

    int affordableWait(boolean undo) {
      int wait = undo || count < PROVEN ? LONGEST - 1 : LONGEST;
      while (wait > 0 && costs[wait] > MOST_COST_MILLIS) {
        wait--;
      }
      return wait;
    }
  }

  /** One attempt's way to the service. */
  public static final class Trip {
    private final Timings timings;
    private final long began;
    private final int wait;
    private boolean arrived;

    private Trip(Timings timings, long began, int wait) {
      this.timings = timings;
      this.began = began;
      this.wait = wait;
    }
  }

  private final Map<Kind, Timings> timings = new HashMap<>();

  /**
   * The open trips of each wait, the oldest first. The last has them all, in order to time them.
   */
  private final List<SequencedSet<Trip>> open =
      Stream.<SequencedSet<Trip>>generate(LinkedHashSet::new).limit(WAITS.length).toList();

  private final Departures lastSecond;
  private long total;
  private long late;

  Arrivals(long now) {
    lastSecond = new Departures(now);
  }

  long total() {
    return total;
  }

  /** How many of the total were dated so far back that they stop counting within a renewal. */
  long late() {
    return late;
  }

  List<Integer> ages(long now) {
    return lastSecond.ages(now);
  }

  Trip begin(String action, boolean undo, long now) {
    Timings known = timings.computeIfAbsent(new Kind(action, undo), unused -> new Timings());
    Trip trip = new Trip(known, now, known.affordableWait(undo));
    open.get(trip.wait).add(trip);
    open.get(LONGEST).add(trip);
    return trip;
  }

  void end(Trip trip, long now) {
    if (open.get(LONGEST).remove(trip)) {
      open.get(trip.wait).remove(trip);
      trip.timings.add(Math.max(0, now - trip.began), now);
      arrive(trip, trip.timings.serviceMillis(now), now);
    }
  }

  /** Ends the waits that have run out. */
  void advance(long now) {
    for (int wait = 0; wait < WAITS.length; wait++) {
      SequencedSet<Trip> trips = open.get(wait);
      while (!trips.isEmpty() && now - trips.getFirst().began >= WAITS[wait]) {
        Trip trip = trips.removeFirst();
        arrive(trip, 0, now); // If this node stood still, the request may be leaving only now.
        if (wait == LONGEST) {
          trip.timings.add(WAITS[LONGEST], now);
        }
      }
    }
  }

  private void arrive(Trip trip, long millisAgo, long now) {
    if (!trip.arrived) {
      trip.arrived = true;
      total++;
      late += millisAgo > 1000 - Lease.RENEW_MILLIS ? 1 : 0;
      lastSecond.addEarlier(now, millisAgo);
    }
  }
}
