package dev.skald.core.channel;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * The idempotency key of one piece of work: its saga's random nonce, and its place in that saga.
 */
public record StepKey(long nonce, int branch) {
  public static StepKey read(Input in) {
    return new StepKey(in.i64(), in.varint());
  }

  public Output writeTo(Output out) {
    return out.i64(nonce).varint(branch);
  }
}
