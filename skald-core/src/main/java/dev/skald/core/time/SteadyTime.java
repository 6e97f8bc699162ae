package dev.skald.core.time;

import java.util.ArrayDeque;
import java.util.List;

/**
 * A replica's time for expiry, which follows no leap of the wall clocks. For a retention after any
 * moment, it moves on from there no faster than the monotonic clock. So a key has its retention
 * even if all wall clocks leap together. A new replica learns of earlier ones from {@link Leaps}.
 */
public final class SteadyTime {
  /** Leads that differ by less than this share an entry, whose keys are kept that much longer. */
  private static final long GRAIN_MILLIS = 1000;

  private static final int MOST = 32;

  /** Up to {@code until}, the time was at least so far ahead of the monotonic clock. */
  private record Lead(long millis, long until) {
    /** Whether it holds the time back as far and as long, but for what late readings explain. */
    boolean covers(Lead other) {
      return millis < other.millis + GRAIN_MILLIS
          && until + ShardTime.HELD_BACK_MILLIS >= other.until;
    }
  }

  /** Each is greater and later than the one before, so the first holds the time back most. */
  private final ArrayDeque<Lead> leads = new ArrayDeque<>();

  private long latest;
  private long inheritedUpTo;

  /** Call it often, with a time that has passed and a reading of the monotonic clock. */
  public void note(long passed, long at) {
    latest = Math.max(latest, passed);
    long lead = latest - at;
    while (!leads.isEmpty()
        && (lead < leads.getLast().millis + GRAIN_MILLIS || leads.size() >= MOST)) {
      lead = Math.min(lead, leads.removeLast().millis);
    }
    leads.add(new Lead(lead, at));
  }

  /** The leaps that it knows of, but for those that a late reading could explain. */
  public Leaps leaps() {
    if (leads.size() < 2) {
      return Leaps.NONE;
    }
    long current = leads.getLast().millis;
    List<Leaps.Leap> all =
        leads.stream()
            .map(lead -> new Leaps.Leap(lead.until + current, current - lead.millis))
            .filter(leap -> leap.lag() > ShardTime.HELD_BACK_MILLIS)
            .toList();
    return new Leaps(all);
  }

  /** Takes over any of those leaps that it did not see. Its other arguments are as in a note. */
  public void inherit(Leaps leaps, long passed, long at) {
    if (leaps.latest() <= inheritedUpTo) {
      return;
    }
    inheritedUpTo = leaps.latest();
    note(passed, at);
    long current = leads.getLast().millis;
    for (Leaps.Leap leap : leaps.all().reversed()) {
      Lead lead = new Lead(current - leap.lag(), leap.time() - current);
      if (lead.millis + GRAIN_MILLIS <= leads.getFirst().millis) {
        leads.addFirst(lead);
      } else if (leads.stream().noneMatch(own -> own.covers(lead))) {
        insert(lead);
      }
    }
  }

  /** A replica that was absent dates a leap by its last note before it, which is too early. */
  private void insert(Lead lead) {
    List<Lead> greater = leads.stream().filter(own -> own.millis > lead.millis).toList();
    leads.removeAll(greater);
    leads.add(lead);
    for (Lead own : greater) {
      if (own.until > lead.until || own.equals(greater.getLast())) {
        leads.add(own);
      }
    }
  }

  /** The time by which keys expire once the wall clocks have {@code passed} that one. */
  public long of(long passed, long at, long retention) {
    while (!leads.isEmpty() && at - leads.getFirst().until >= retention) {
      leads.removeFirst();
    }
    return leads.isEmpty() ? passed : Math.min(passed, at + leads.getFirst().millis);
  }
}
