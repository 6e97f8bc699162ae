package dev.skald.core.pace;

/**
 * Compares the rate that a node's held-back calls need, to meet their deadlines, with the spare
 * rate that new calls leave them. A backlog is kept to what the spare rate can drain, so that new
 * sagas are served as soon as their service is well. Any thread may use it.
 */
public final class Outlook {
  static final Outlook CLEAR =
      new Outlook(new Deadlines(), new Deadlines(), Double.POSITIVE_INFINITY, false);

  /** While deadlines press, the most urgent calls get so many turns for each that others get. */
  public static final int URGENT_TURNS = 9;

  // The parts of the spare rate from which deadlines press, the backlog takes no more, and new
  // sagas must give it their room. The gaps keep those who join from getting new sagas refused.
  private static final double PRESSING = 0.5;
  private static final double FULL = 0.75;
  private static final double OVERFULL = URGENT_TURNS / (URGENT_TURNS + 1.0);

  private final Deadlines all;
  private final double spareRate;
  private final long leastMillis;

  private final boolean needsNewCallsRoom;

  /** The part of the spare rate that all need. */
  private final double load;

  /**
   * @param ready the calls that wait only for the pace
   * @param all those, and the ones whose actions are failing or slow, which more room would not
   *     help
   * @param neededRoom whether new sagas were being refused, which goes on while it is over full
   */
  Outlook(Deadlines ready, Deadlines all, double spareRate, boolean neededRoom) {
    this.all = all;
    this.spareRate = spareRate;
    leastMillis = ready.leastMillis();
    needsNewCallsRoom = ready.neededRate() > (neededRoom ? FULL : OVERFULL) * spareRate;
    load = all.neededRate() / spareRate;
  }

  public boolean pressed() {
    return load > PRESSING;
  }

  /** Whether a shard with these calls is to leave most turns to one with more urgent ones. */
  boolean yields(Deadlines ready) {
    return pressed() && ready.leastMillis() - 1000 > leastMillis;
  }

  public boolean needsNewCallsRoom() {
    return needsNewCallsRoom;
  }

  /** Whether a call with so long to begin may join the backlog, behind at least so many. */
  public boolean hasRoomBehind(int calls, long millis) {
    return load <= FULL && Math.max(calls, all.within(millis)) <= FULL * spareRate * millis / 1000;
  }
}
