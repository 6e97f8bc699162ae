package dev.skald.core.directory;

import dev.skald.core.replication.LeaderContact;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * A leader's {@link LeaderContact}, as a {@link Heartbeat} carries it.
 *
 * @param age how long before the heartbeat it certainly still led, in milliseconds
 * @param silence how long the quietest follower has been silent, in milliseconds
 */
record GroupReport(long age, boolean copying, boolean strained, int quietest, long silence) {
  /** The age of a leadership that no follower has confirmed. */
  private static final long OLDEST = 1L << 40;

  static GroupReport of(Leadership led, long now) {
    LeaderContact contact = led.contact();
    return new GroupReport(
        now - Math.clamp(contact.confirmedAt(), now - OLDEST, now),
        contact.copying(),
        led.strained(),
        contact.quietest(),
        Math.max(0, now - contact.heardAt()));
  }

  static GroupReport read(Input in) {
    return new GroupReport(in.varlong(), in.bool(), in.bool(), in.varint() - 1, in.varlong());
  }

  void writeTo(Output out) {
    out.varint(age).bool(copying).bool(strained).varint(quietest + 1L).varint(silence);
  }
}
