package dev.skald.core.relay;

import dev.skald.core.frame.Frames;
import dev.skald.model.wire.Input;

/** What nodes ask each other about the ways between them. Each carries one number. */
enum Probe {
  /** It names the relay that it is sent by, plus one. */
  PING,
  /** The answer, which names the same. */
  PONG,
  /** Asks a node to relay for the sender's {@link Grid}, and gives the sender's tick. */
  LEASE_REQUEST,
  /** The answer of a node that will, with the same tick. */
  LEASE,
  /** The sender misses answers, so frames for it should keep off the grid. */
  BYPASS;

  private static final Probe[] ALL = values();

  static Probe read(Input in) {
    return in.oneOf(ALL);
  }

  byte[] toFrame(int loop, long number) {
    return Frames.start(Frames.Kind.PROBE, loop, 4).u8(ordinal()).varint(number).toBytes();
  }
}
