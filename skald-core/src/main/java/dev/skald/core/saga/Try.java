package dev.skald.core.saga;

import dev.skald.api.StepOptions;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * What a branch keeps of its step's options, so that it needs no plan to be refused or to time out.
 *
 * @param number 0 for the step's own work, and from 1 for its {@link StepOptions#laterTries}
 * @param last whether nothing follows its refusal
 * @param limitAt when it runs out of time, or 0
 * @param refusal why it was refused, until the next try has begun
 */
record Try(int number, boolean last, long limitAt, String refusal) {
  /** Null if the step has no option that needs one. */
  static @Nullable Try of(StepOptions<?> options, int number, long now) {
    if (options.limit().isZero() && options.laterTries().isEmpty()) {
      return null;
    }
    long limitAt = options.limit().isZero() ? 0 : now + options.limit().toMillis();
    return new Try(number, number == options.laterTries().size(), limitAt, "");
  }

  static Try read(Input in) {
    return new Try(in.varint(), in.bool(), in.varlong(), in.string());
  }

  void writeTo(Output out) {
    out.varint(number).bool(last).varint(limitAt).string(refusal);
  }

  Try withRefusal(String reason) {
    return new Try(number, last, limitAt, reason);
  }

  Try postponedTo(long time) {
    return new Try(number, last, limitAt == 0 ? 0 : Math.max(limitAt, time), refusal);
  }
}
