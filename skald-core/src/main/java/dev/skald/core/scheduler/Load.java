package dev.skald.core.scheduler;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * How loaded a loop or a host has been in about the last second. Both figures are shares of time,
 * from 0 to 1, so they mean the same on a quick host and on a slow one.
 *
 * <p>Batches grow with the load, so {@code busy} rises quickly at first and then ever more slowly.
 * It ranks loops that keep up, and only {@code queueing} says that one does not.
 *
 * @param busy the time that it ran or waited for a core, less what it gave to bulk work
 * @param queueing the time in which work had been waiting for it for over {@link #QUEUEING_MILLIS}
 */
public record Load(double busy, double queueing) {
  public static final Load IDLE = new Load(0, 0);

  /** A loop with time to spare runs its work in the round in which it arrives, or the next. */
  public static final long QUEUEING_MILLIS = 10;

  private static final double CONGESTED = 0.5;
  private static final double MOST_QUEUEING_WITH_ROOM = 0.15;
  private static final double MOST_BUSY_WITH_ROOM = 0.85;
  private static final double MOST_BUSY_WITH_AMPLE_ROOM = 0.75;

  /** Time that is stolen from a virtual machine is not busy, and may be a third of all. */
  private static final double LEAST_BUSY_WHEN_FULL = 0.55;

  private static final int STEPS = 100;

  /** Whether work mostly has to wait. One pause is not enough for that. */
  public boolean congested() {
    return queueing >= CONGESTED;
  }

  /** Whether it may be given more. A loop may be neither congested nor have room. */
  public boolean hasRoom() {
    return keepsUp() && busy < MOST_BUSY_WITH_ROOM;
  }

  /** Whether work seldom has to wait, however busy it is. */
  public boolean keepsUp() {
    return queueing < MOST_QUEUEING_WITH_ROOM;
  }

  /** Whether it could carry twice its work, which larger batches would make far cheaper. */
  public boolean hasAmpleRoom() {
    return hasRoom() && busy < MOST_BUSY_WITH_AMPLE_ROOM;
  }

  /** Whether its own work has filled it. A loop that is kept from running has no room either. */
  public boolean full() {
    return !hasRoom() && busy >= LEAST_BUSY_WHEN_FULL;
  }

  /** The share of its time that is to spare, from 0 to 1. It is 0 once it is congested. */
  public double room() {
    return (1 - busy) * Math.max(0, 1 - queueing / CONGESTED);
  }

  Load worse(Load other) {
    return new Load(Math.max(busy, other.busy), Math.max(queueing, other.queueing));
  }

  public static Load read(Input in) {
    return new Load(readShare(in), readShare(in));
  }

  private static double readShare(Input in) {
    return Math.clamp(in.varint(), 0, STEPS) / (double) STEPS;
  }

  /** It takes two bytes. */
  public Output writeTo(Output out) {
    return out.varint(Math.round(busy * STEPS)).varint(Math.round(queueing * STEPS));
  }
}
