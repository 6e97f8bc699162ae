package dev.skald.core.channel;

import dev.skald.core.state.Row;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;

/** One batch's messages for one channel, back to back. */
record Parcel(Output bytes) implements Row.Growing {
  /** Names a parcel by the channel that it was made for. */
  record Id(int destination, Lane lane, long number) {
    static Id read(Input in) {
      return new Id(in.i32(), Lane.read(in), in.varlong());
    }

    Output writeTo(Output out) {
      return out.i32(destination).u8(lane.ordinal()).varint(number);
    }
  }

  static Parcel read(Input in) {
    return new Parcel(in.copyRest());
  }
}
