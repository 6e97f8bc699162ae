package dev.skald.core.channel;

import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/** A child saga's place in its parent: the key of the step, and its number among the step's. */
public record ChildKey(Address parent, StepKey step, int number) {
  public static ChildKey read(Input in) {
    return new ChildKey(Address.read(in), StepKey.read(in), in.varint());
  }

  public Output writeTo(Output out) {
    return step.writeTo(parent.writeTo(out)).varint(number);
  }
}
