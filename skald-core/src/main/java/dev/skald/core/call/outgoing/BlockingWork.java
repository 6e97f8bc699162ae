package dev.skald.core.call.outgoing;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * What is kept of an action's blocking work, which can't itself be saved.
 *
 * @param begun whether any may have begun. Format 4 has nothing else.
 * @param effects the most pieces that one attempt began and did not declare harmless
 * @param fellBack whether such a piece began after something else had failed
 */
public record BlockingWork(boolean begun, int effects, boolean fellBack) {
  public static final BlockingWork NONE = new BlockingWork(false, 0, false);
  public static final BlockingWork UNCOUNTED = new BlockingWork(true, 0, false);

  private static final int COUNTS_FROM_FORMAT = 5;

  /** Each piece that is counted waits for a commit. */
  private static final int MOST_EFFECTS = 8;

  static BlockingWork of(long effects, boolean fellBack, int format) {
    return format < COUNTS_FROM_FORMAT
        ? UNCOUNTED
        : new BlockingWork(true, (int) Math.min(effects, MOST_EFFECTS), fellBack);
  }

  static BlockingWork read(Input in) {
    int code = in.u8() - 1;
    return code < 0 ? NONE : new BlockingWork(true, code / 2, code % 2 == 1);
  }

  void writeTo(Output out) {
    out.u8(begun ? 1 + 2 * effects + (fellBack ? 1 : 0) : 0);
  }

  BlockingWork and(BlockingWork other) {
    return new BlockingWork(
        begun || other.begun, Math.max(effects, other.effects), fellBack || other.fellBack);
  }

  public boolean covers(BlockingWork other) {
    return equals(and(other));
  }
}
