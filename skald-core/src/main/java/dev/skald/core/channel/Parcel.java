package dev.skald.core.channel;

import dev.skald.core.state.Row;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;

/** One batch's messages for one channel, back to back. The log and the wire take the same bytes. */
record Parcel(Output bytes) implements Row.Growing {
  static Parcel read(Input in) {
    return new Parcel(in.copyRest());
  }

  Input messages() {
    return new Input(bytes.array(), 0, bytes.size());
  }
}
