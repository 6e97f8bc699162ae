package dev.skald.core.saga;

import dev.skald.api.StepOptions;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * What a branch keeps of its step's options, so that it needs no plan to be refused or to time out.
 *
 * @param number 0 for the step's own work, and from 1 for its {@link StepOptions#laterTries}
 * @param last whether nothing follows its refusal
 * @param limitAt when it runs out of time, or 0
 * @param refusal why it was refused, until the next try has begun
 * @param next the number of the round that it rests for, or 0. Since format 7.
 */
record Try(int number, boolean last, long limitAt, String refusal, int next) {
  private static final int LAST = 1;
  private static final int HAS_NEXT = 2;

  /** Null if the step has no option that needs one. */
  static @Nullable Try of(StepOptions<?> options, int number, long now) {
    if (options.limit().isZero() && options.laterTries().isEmpty()) {
      return null;
    }
    long limitAt = options.limit().isZero() ? 0 : now + options.limit().toMillis();
    return new Try(number, number == options.laterTries().size(), limitAt, "", 0);
  }

  static Try read(Input in) {
    int number = in.varint();
    int flags = in.u8();
    if (flags > (LAST | HAS_NEXT)) {
      throw new MalformedException("no try has the flags " + flags);
    }
    return new Try(
        number,
        (flags & LAST) != 0,
        in.varlong(),
        in.string(),
        (flags & HAS_NEXT) != 0 ? in.varint() : 0);
  }

  void writeTo(Output out) {
    out.varint(number)
        .u8((last ? LAST : 0) | (next != 0 ? HAS_NEXT : 0))
        .varint(limitAt)
        .string(refusal);
    if (next != 0) {
      out.varint(next);
    }
  }

  Try withRefusal(String reason) {
    return new Try(number, last, limitAt, reason, 0);
  }

  Try restingFor(int round) {
    return new Try(number, last, limitAt, refusal, round);
  }

  Try unlimited() {
    return new Try(number, last, 0, refusal, next);
  }

  Try postponedTo(long time) {
    return new Try(number, last, limitAt == 0 ? 0 : Math.max(limitAt, time), refusal, next);
  }
}
