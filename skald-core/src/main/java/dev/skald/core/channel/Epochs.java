package dev.skald.core.channel;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;

/** How messages and callbacks encode an epoch, which may be any int. */
final class Epochs {
  private Epochs() {}

  static int read(Input in) {
    long epoch = in.varlong() - 1;
    if (epoch != (int) epoch) {
      throw new MalformedException("an epoch is out of range: " + epoch);
    }
    return (int) epoch;
  }

  static Output write(int epoch, Output out) {
    return out.varint(epoch + 1L);
  }
}
