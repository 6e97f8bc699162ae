package dev.skald.core.call;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Measures one shard's calls to one service, second by second, and learns their normal rate. */
final class Traffic {
  /** A rate has risen once it is this much higher, beyond what chance would give. */
  private static final double REAL_RISE = 1.1;

  /** A service keeps up while it settles this share of the normal rate. */
  private static final double KEEPING_UP = 0.9;

  /** The most seconds of missing demand that are expected to come later. */
  private static final int OWED_SECONDS = 30;

  /** A steady rate is an average over so many calls, or so many seconds if that is longer. */
  private static final int CALLS_AVERAGED = 200;

  private static final int LEAST_SECONDS = 4;

  /** So many more calls may begin than end in a second, with no sign that the service is slow. */
  private static final int SETTLING = 2;

  // The last few seconds.
  private final int[] served = new int[3];
  private final int[] offered = new int[3];
  private final int[] lasting = new int[5];

  /** The normal rate at the start of each of the last calm seconds. */
  private final int[] earlier = new int[3];

  /** A client's retry is not new demand. */
  private final Refusals refusals = new Refusals();

  private int second;
  private double normal;
  private int steadySeconds;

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
    Arrays.fill(earlier, normal);
    hold();
  }

  /** Calls a second. */
  int normal() {
    return (int) Math.round(normal);
  }

  /** Whether the normal rate has risen in the last few seconds. */
  boolean climbing() {
    return isRise(IntStream.of(earlier).min().orElseThrow(), normal);
  }

  private static boolean isRise(double from, double to) {
    return to > REAL_RISE * from + Math.sqrt(from);
  }

  int owedSeconds() {
    return (int) Math.ceil(owed / Math.max(1, normal));
  }

  /** So many seconds of demand went missing before this leader began. */
  void owe(double seconds) {
    owed += Math.min(seconds, OWED_SECONDS) * normal;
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

  boolean refusedAny() {
    return refusals.any();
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
   * its normal rate while calls waited for it.
   *
   * @param backlog how many calls have been kept waiting
   * @param crowded whether they may have waited for the service, and not only for the shard
   */
  boolean endSecond(boolean recovering, int backlog, boolean crowded) {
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
      normal = isRise(normal, usual) ? usual : normal;
      hold();
    } else {
      learn(Math.min(settled + SETTLING, firstAttempts), added + backlog);
    }
    refusals.endSecond();
    added = demand = firstAttempts = settled = failed = 0;
    return failing || (backlog > 0 && crowded && !keptUp);
  }

  /**
   * The rate rises with what is served and falls with demand, so a slow service changes nothing.
   */
  private void learn(int nowServed, int nowOffered) {
    earlier[second % earlier.length] = normal();
    served[second % served.length] = nowServed;
    offered[second % offered.length] = nowOffered;
    double change = Math.max(median(served), Math.min(normal, median(offered))) - normal;
    if (change * change > 4 * normal) {
      normal += change;
      steadySeconds = 0;
    } else {
      // It is within what chance would give, so it joins an average.
      double seconds = Math.min(LEAST_SECONDS + steadySeconds++, CALLS_AVERAGED / (normal + 1));
      normal += change / Math.max(LEAST_SECONDS, seconds);
    }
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
