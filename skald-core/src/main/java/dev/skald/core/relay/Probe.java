package dev.skald.core.relay;

import dev.skald.core.frame.Frames;
import dev.skald.model.wire.Input;

/** What nodes ask each other about the ways between them. Each carries one number. */
enum Probe {
  /** It names the relay that it is sent by, plus one. */
  PING,
  /** The answer, which names the same. */
  PONG;

  private static final Probe[] ALL = values();

  static Probe read(Input in) {
    return in.oneOf(ALL);
  }

  byte[] toFrame(int loop, long number) {
    return Frames.start(Frames.Kind.PROBE, loop, 4).u8(ordinal()).varint(number).toBytes();
  }
}
