package dev.skald.core.cluster;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;

/**
 * What the directory has done about a node that was too slow for its load.
 *
 * @param verdicts how often it has been found so, since it last kept up for long
 * @param speedPercent what it ran in a busy second at the last verdict, beside the typical node
 * @param since when the stage began, by the directory's shard's time, or 0 until that is noted
 */
public record Relief(Stage stage, int verdicts, int speedPercent, long since) {
  public static final Relief NONE = new Relief(Stage.OVER, 0, 0, 0);

  /** Stored by position: add only at the end. */
  public enum Stage {
    OVER,
    /** Others lead its shards. */
    RESTING,
    /** It leads again, but the others keep their copies, so that a relapse copies nothing. */
    ON_TRIAL
  }

  private static final Stage[] STAGES = Stage.values();

  static Relief read(Input in) {
    int stage = in.u8();
    if (stage >= STAGES.length) {
      throw new MalformedException("a node's relief is at an unknown stage");
    }
    int verdicts = in.varint();
    in.varint(); // Format 6 kept here how often the node's shards might be split.
    return new Relief(STAGES[stage], verdicts, in.varint(), in.varlong());
  }

  Output writeTo(Output out) {
    return out.u8(stage.ordinal()).varint(verdicts).varint(0).varint(speedPercent).varint(since);
  }

  public boolean resting() {
    return stage == Stage.RESTING;
  }

  /** Whether the node is resting or on trial. */
  public boolean underWay() {
    return stage != Stage.OVER;
  }

  /** After one more verdict. */
  public Relief renewed(int percent) {
    return new Relief(Stage.RESTING, verdicts + 1, percent, 0);
  }

  public Relief begunAt(long time) {
    return new Relief(stage, verdicts, speedPercent, time);
  }

  /** A rest is followed by a trial, and that by a time in which only the verdicts are kept. */
  public Relief next() {
    return switch (stage) {
      case RESTING -> new Relief(Stage.ON_TRIAL, verdicts, speedPercent, 0);
      case ON_TRIAL -> new Relief(Stage.OVER, verdicts, speedPercent, 0);
      case OVER -> NONE;
    };
  }
}
