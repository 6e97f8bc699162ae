package dev.skald.core.call;

import java.util.stream.IntStream;

/** Measures one shard's calls to one service, second by second, and learns their normal rate. */
final class Traffic {
  /** In a recovery, demand is a new normal once it has been this much higher for five seconds. */
  private static final double REAL_RISE = 1.1;

  /** A service keeps up while it settles this share of the normal rate. */
  private static final double KEEPING_UP = 0.9;

  /** The most seconds of missing demand that are expected to come later. */
  private static final int OWED_SECONDS = 30;

  // The last few seconds.
  private final int[] served = new int[3];
  private final int[] offered = new int[3];
  private final int[] lasting = new int[5];

  /** A client's retry is not new demand. */
  private final Refusals refusals = new Refusals();

  private int second;
  private double normal;

  /** Demand that has been missing in this recovery. It was probably held up on its way. */
  private double owed;

  // This second.
  private int added;
  private int demand;
  private int firstAttempts;
  private int settled;
  private int failed;

  Traffic(int normal) {
    this.normal = normal;
    hold();
  }

  /** Calls a second. */
  int normal() {
    return (int) Math.round(normal);
  }

  /** The calls settled so far in this second. */
  int settled() {
    return settled;
  }

  /** Undos are not demand, since trouble causes them. */
  void added(Call call) {
    added++;
    demand += call.purpose() == Call.Purpose.UNDO || wasRefused(call.owner().hash()) ? 0 : 1;
  }

  /** A saga with that hash was not started. */
  void refused(int owner) {
    demand += wasRefused(owner) ? 0 : 1;
    refusals.add(owner);
  }

  boolean wasRefused(int owner) {
    return refusals.contains(owner);
  }

  void firstAttempt() {
    firstAttempts++;
  }

  void ended(boolean wasSettled) {
    if (wasSettled) {
      settled++;
    } else {
      failed++;
    }
  }

  /**
   * Returns whether the service was in trouble: a quarter of the attempts failed, or it fell behind
   * its normal rate while calls waited.
   *
   * @param backlog how many calls have been kept waiting
   */
  boolean endSecond(boolean recovering, int backlog) {
    boolean failing = failed >= 5 && failed > settled / 3;
    boolean keptUp = settled >= KEEPING_UP * normal;
    second++;
    double repaid = Math.min(owed, demand - normal);
    owed = recovering ? Math.min(owed - repaid, OWED_SECONDS * normal) : 0;
    lasting[second % lasting.length] =
        recovering && keptUp && !failing ? (int) (demand - Math.max(0, repaid)) : 0;
    if (recovering) {
      // What is served is our own doing. Only demand that outlasts the burst after a stall is real.
      int least = IntStream.of(lasting).min().orElseThrow();
      // The least of five seconds is about one deviation low, which is much on a quiet shard.
      int usual = least + (int) Math.sqrt(least);
      normal = usual > REAL_RISE * normal ? usual : normal;
      hold();
    } else {
      // It rises with what is served and falls with demand, so a slow service changes nothing.
      served[second % served.length] = Math.min(settled, firstAttempts);
      offered[second % offered.length] = added + backlog;
      double change = Math.max(median(served), Math.min(normal, median(offered))) - normal;
      // A change within what chance would give is smoothed.
      normal += change * change > 4 * normal ? change : change / 4;
    }
    refusals.endSecond();
    added = demand = firstAttempts = settled = failed = 0;
    return failing || (backlog > 0 && !keptUp);
  }

  private void hold() {
    for (int i = 0; i < served.length; i++) {
      served[i] = offered[i] = normal();
    }
  }

  private static int median(int[] three) {
    return IntStream.of(three).sorted().toArray()[1];
  }
}
