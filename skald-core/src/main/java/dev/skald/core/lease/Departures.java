package dev.skald.core.lease;

import java.util.ArrayList;
import java.util.List;

/** Counts the attempts of the last second. It rounds their times up. */
public final class Departures {
  private static final int SLOT_MILLIS = 10;
  static final int SLOTS = 1000 / SLOT_MILLIS + 1;

  private final int[] slots = new int[SLOTS];
  private long latest;
  private int count;

  public Departures(long now) {
    latest = Math.floorDiv(now, SLOT_MILLIS);
  }

  public int count(long now) {
    advance(now);
    return count;
  }

  public void add(long now, int attempts) {
    advance(now);
    addAged(0, attempts);
  }

  void addEarlier(long now, long millisAgo) {
    advance(now);
    if (millisAgo / SLOT_MILLIS < SLOTS) {
      addAged((int) (millisAgo / SLOT_MILLIS), 1);
    }
  }

  /** Adds another node's latest attempts. Any beyond its {@link #ages} are over a second old. */
  public void add(long now, long attempts, List<Integer> ages) {
    advance(now);
    long left = attempts;
    for (int age = 0; age < ages.size() && left > 0; age++) {
      int some = (int) Math.min(left, ages.get(age));
      addAged(Math.max(0, age - 1), some); // Its slots begin at other moments.
      left -= some;
    }
  }

  /** The slots' counts, the newest first. */
  List<Integer> ages(long now) {
    List<Integer> ages = new ArrayList<>();
    for (int left = count(now); left > 0; left -= ages.getLast()) {
      ages.add(slots[indexOf(ages.size())]);
    }
    return ages;
  }

  private void addAged(int age, int attempts) {
    slots[indexOf(age)] += attempts;
    count += attempts;
  }

  private int indexOf(int age) {
    return Math.floorMod(latest - age, SLOTS);
  }

  private void advance(long now) {
    long slot = Math.floorDiv(now, SLOT_MILLIS);
    latest = Math.max(latest, slot - SLOTS);
    while (latest < slot) {
      latest++;
      addAged(0, -slots[indexOf(0)]);
    }
  }
}
