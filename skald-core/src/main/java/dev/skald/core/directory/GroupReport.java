package dev.skald.core.directory;

import dev.skald.core.replication.LeaderContact;
import dev.skald.core.replication.Replica;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.stream.Stream;

/**
 * A leader's {@link LeaderContact}, as a {@link Heartbeat} carries it.
 *
 * @param age how long before the heartbeat it certainly still led, in milliseconds
 * @param quietest the followers that have been idle the longest, in order, and then the learners
 */
record GroupReport(long age, boolean copying, boolean strained, List<Idle> quietest) {
  /** A follower that has been silent, or has got no closer, for so many milliseconds. */
  record Idle(int node, long millis) {
    private static final Idle NOBODY = new Idle(Replica.NOBODY, 0);

    static Idle read(Input in) {
      return new Idle(in.varint() - 1, in.varlong());
    }

    void writeTo(Output out) {
      out.varint(node + 1L).varint(millis);
    }
  }

  /** The age of a leadership that no follower has confirmed. */
  private static final long OLDEST = 1L << 40;

  /** Names at most so many followers. */
  static GroupReport of(Leadership led, long now, int most) {
    LeaderContact contact = led.contact();
    return new GroupReport(
        now - Math.clamp(contact.confirmedAt(), now - OLDEST, now),
        contact.copying(),
        led.strained(),
        contact.quietest().stream()
            .limit(most)
            .map(idle -> new Idle(idle.node(), Math.max(0, now - idle.since())))
            .toList());
  }

  static GroupReport read(Input in) {
    return new GroupReport(in.varlong(), in.bool(), in.bool(), List.of(Idle.read(in)));
  }

  /** Writes only the first of the followers, since the others go at the heartbeat's end. */
  void writeTo(Output out) {
    out.varint(age).bool(copying).bool(strained);
    (quietest.isEmpty() ? Idle.NOBODY : quietest.getFirst()).writeTo(out);
  }

  GroupReport readOthers(Input in) {
    List<Idle> all = Stream.concat(quietest.stream(), in.list(Idle::read).stream()).toList();
    return new GroupReport(age, copying, strained, all);
  }

  void writeOthersTo(Output out) {
    out.list(quietest.stream().skip(1).toList(), idle -> idle.writeTo(out));
  }
}
