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

  private static final int NONE = -1;

  private double perSecond;

  /** How many seconds the average rests on. */
  private double seconds;

  /** Trouble takes a while to show, so a second counts only if the next is calm too. */
  private int pending = NONE;

  private double missed;

  NormalRate(double saved) {
    perSecond = saved;
    seconds = saved == 0 ? 0 : Math.max(INHERITED_SECONDS, INHERITED_CALLS / saved);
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

  void addSecond(int calls, double mostSeconds) {
    missed = calls == 0 ? missed + perSecond : 0;
    if (pending == 0 && (missed >= MISSED_WHEN_IDLE || evidence() < FADED)) {
      perSecond = seconds = 0;
    } else if (pending > 0 || (pending == 0 && seconds > 0)) {
      seconds = Math.min(seconds + 1, mostSeconds);
      perSecond += (pending - perSecond) / seconds;
    }
    pending = calls;
  }
}
