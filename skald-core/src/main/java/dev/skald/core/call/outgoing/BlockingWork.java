package dev.skald.core.call.outgoing;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * What is kept of an action's blocking call, which can't itself be saved.
 *
 * @param code 0 if none has begun. Format 5 let an action make several, and saved one more than
 *     twice the number that were not harmless, plus one if any followed a failure.
 * @param account a hash of the name that its service had declared, or 0
 */
public record BlockingWork(int code, long account) {
  public static final BlockingWork NONE = new BlockingWork(0);
  public static final BlockingWork ONE = new BlockingWork(3);

  /**
   * Format 5 saved this for work that was all harmless, and earlier formats for anything that they
   * could not describe. It bars no request and no result, but only a hand-over that leaves it out.
   */
  public static final BlockingWork UNCOUNTED = new BlockingWork(1);

  public BlockingWork(int code) {
    this(code, Scope.NO_ACCOUNT);
  }

  static BlockingWork read(Input in, long account) {
    int code = in.u8();
    return code == 0 ? NONE : new BlockingWork(code, account);
  }

  void writeTo(Output out) {
    out.u8(code);
  }

  boolean begun() {
    return code != 0;
  }

  int effects() {
    return (code - 1) / 2;
  }
}
