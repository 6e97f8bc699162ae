package dev.skald.core.relay;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.List;

/** What a router and its neighbours tell each other. Beacons ride in bundles, for one hop. */
sealed interface Beacon {
  /** Sends a beacon to a neighbour. */
  interface Sender {
    void send(int node, Beacon beacon);
  }

  /**
   * Asks a router how it stands. Sent to a host, it says that the asker reaches no router.
   *
   * @param tick the asker's
   * @param chosen whether the asker is a host that sends through this router
   * @param beatNanos how far apart the asker wants its bundles, or 0
   * @param tripNanos how long the asker's questions to this router have lately taken, or 0
   */
  record Ask(long tick, boolean chosen, long beatNanos, long tripNanos) implements Beacon {}

  /**
   * A router's answer.
   *
   * @param tick that of the question
   * @param delayNanos how long it usually takes to answer the other routers, or 0
   * @param hosts those that have chosen it, if a router asked
   */
  record Answer(long tick, RouterStanding offer, long delayNanos, List<Integer> hosts)
      implements Beacon {}

  /** What routers pass on to every node. It only saves time, and nobody repeats it. */
  sealed interface News extends Beacon {}

  /** That host has begun to lead that shard. */
  record Leads(int host, int shard) implements News {}

  /** The connection between that host and its router has broken, as when the host is killed. */
  record Lost(int host) implements News {}

  static Beacon read(Input in) {
    return switch (in.u8()) {
      case 0 -> new Ask(in.varlong(), in.bool(), in.varlong(), in.varlong());
      case 1 ->
          new Answer(
              in.varlong(),
              in.oneOf(RouterStanding.values()),
              in.varlong(),
              in.list(Input::varint));
      case 2 -> new Lost(in.varint());
      case 3 -> new Leads(in.varint(), in.varint());
      default -> throw new MalformedException("a beacon is of no known kind");
    };
  }

  default byte[] toBytes() {
    Output out = new Output(16);
    switch (this) {
      case Ask ask ->
          out.u8(0)
              .varint(ask.tick())
              .bool(ask.chosen())
              .varint(ask.beatNanos())
              .varint(ask.tripNanos());
      case Answer answer -> {
        out.u8(1).varint(answer.tick()).u8(answer.offer().ordinal()).varint(answer.delayNanos());
        out.varints(answer.hosts());
      }
      case Lost lost -> out.u8(2).varint(lost.host());
      case Leads leads -> out.u8(3).varint(leads.host()).varint(leads.shard());
    }
    return out.toBytes();
  }
}
