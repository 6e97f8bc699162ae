package dev.skald.core.relay;

import dev.skald.core.frame.Frames;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;

/**
 * A frame on its way from {@code origin} to {@code destination}, which may visit more relays.
 *
 * @param detour whether it goes around a failed link, as all do but those of 0.5.0's grid
 */
record Relayed(
    int origin, int destination, int relaysLeft, boolean detour, boolean urgent, byte[] frame) {
  /** A relay may have a relay of its own. */
  static final int MOST_RELAYS = 3;

  static final int LARGEST_FRAME = Frames.MAX_BYTES - 64;

  // They share a byte with the count of relays.
  private static final int DETOUR = 4;
  private static final int URGENT = 8;

  static Relayed read(Input in) {
    int origin = in.varint();
    int destination = in.varint();
    int flags = in.u8();
    byte[] frame = in.raw(in.remaining());
    Frames.Kind kind = Frames.kind(new Input(frame));
    if (!kind.relayed() && kind != Frames.Kind.PROBE) {
      throw new MalformedException("a frame of kind " + kind + " is never relayed");
    }
    return new Relayed(
        origin, destination, flags % DETOUR, (flags & DETOUR) != 0, (flags & URGENT) != 0, frame);
  }

  /** As it leaves a relay. */
  Relayed onward() {
    return new Relayed(origin, destination, Math.max(0, relaysLeft - 1), detour, urgent, frame);
  }

  byte[] toFrame(int loop) {
    return Frames.start(Frames.Kind.RELAY, loop, frame.length)
        .varint(origin)
        .varint(destination)
        .u8(relaysLeft | (detour ? DETOUR : 0) | (urgent ? URGENT : 0))
        .raw(frame)
        .toBytes();
  }
}
