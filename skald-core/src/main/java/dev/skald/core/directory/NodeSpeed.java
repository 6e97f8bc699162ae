package dev.skald.core.directory;

import dev.skald.core.scheduler.Load;
import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * How a node copes, as its {@link Heartbeat} says.
 *
 * @param turns the most that one of its loops ran in the last second, backlogs included
 * @param inCode the largest share of that second that a loop spent in the application's code
 * @param warm whether it has led for long enough to have compiled a leader's code
 * @param outpaced whether it answers its leaders much later than their other followers do
 * @param training whether it has just started, and is not yet fit to lead a busy shard
 */
public record NodeSpeed(
    Load load, long turns, double inCode, boolean warm, boolean outpaced, boolean training) {
  /** A loop's share of time is reported in hundredths. */
  private static final double LEAST_BUSY = 0.01;

  static NodeSpeed read(Input in) {
    double inCode = in.fields().number(Field.CODE_SHARE) / 100.0;
    return new NodeSpeed(Load.read(in), in.varlong(), inCode, in.bool(), in.bool(), in.bool());
  }

  void writeTo(Output out) {
    out.fields(Fields.NONE.with(Field.CODE_SHARE, Math.round(100 * inCode)));
    load.writeTo(out).varint(turns).bool(warm).bool(outpaced).bool(training);
  }

  /** Whether it has work and mostly keeps that waiting, though it is warm. */
  boolean queues() {
    return warm && turns > 0 && load.congested();
  }

  /**
   * The turns that it runs in a busy second. A loop spends spare time on smaller batches, so this
   * is true of one that has none, and too low for any other.
   */
  double speed() {
    return turns / busy();
  }

  /** The part of its busy time that goes to the application's code. */
  double codePart() {
    return Math.min(1, inCode / busy());
  }

  private double busy() {
    return Math.max(LEAST_BUSY, Math.max(load.busy(), load.queueing()));
  }
}
