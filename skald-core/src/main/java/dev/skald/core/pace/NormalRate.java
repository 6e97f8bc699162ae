package dev.skald.core.pace;

/** One shard's new calls a second to one service: a moving average of its calm seconds. */
final class NormalRate {
  /** A shard is idle after two seconds or more with no call, in which it expected this many. */
  private static final int MISSED_WHEN_IDLE = 12;

  /** An earlier leader's rate is taken to rest on this many calls, or seconds if that is more. */
  private static final double INHERITED_CALLS = 9;

  private static final double INHERITED_SECONDS = 3;

  /** An average that has faded to this many calls is dropped, or it would be saved for ever. */
  private static final double FADED = 0.05;

  /** A rate is young until it has had so many calm seconds. */
  private static final int YOUNG_SECONDS = 3;

  /** A stall and its rush cancel in an average of so many seconds. */
  private static final double UNEVEN_SECONDS = 6;

  private static final int NONE = -1;

  private double perSecond;

  /** How many seconds the average rests on. */
  private double seconds;

  /** Trouble takes a while to show, so a second counts only if the next is calm too. */
  private int pending = NONE;

  private double missed;
  private int calmSecondsNeeded;

  NormalRate(double saved) {
    perSecond = saved;
    seconds = saved == 0 ? 0 : Math.max(INHERITED_SECONDS, INHERITED_CALLS / saved);
    calmSecondsNeeded = saved == 0 ? YOUNG_SECONDS : 0;
  }

  double perSecond() {
    return perSecond;
  }

  /** About how many calls that rests on. */
  double evidence() {
    return perSecond * seconds;
  }

  void skipSecond() {
    pending = NONE;
  }

  /** A young rate learns from the cluster's own stalls too, since calm may be long in coming. */
  void addUneven(int calls, double inSeconds) {
    skipSecond();
    if (calmSecondsNeeded > 0) {
      seconds = Math.min(seconds, UNEVEN_SECONDS) + inSeconds;
      perSecond += (calls - perSecond * inSeconds) / seconds;
    }
  }

  void addSecond(int calls, double mostSeconds) {
    missed = calls == 0 ? missed + perSecond : 0;
    if (pending == 0 && (missed >= MISSED_WHEN_IDLE || evidence() < FADED)) {
      perSecond = seconds = 0;
      calmSecondsNeeded = YOUNG_SECONDS;
    } else if (pending > 0 || (pending == 0 && seconds > 0)) {
      seconds = Math.min(seconds + 1, mostSeconds);
      perSecond += (pending - perSecond) / seconds;
      calmSecondsNeeded = Math.max(0, calmSecondsNeeded - 1);
    }
    pending = calls;
  }
}
