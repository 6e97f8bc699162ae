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
   * Asks a router how it stands.
   *
   * @param tick the asker's
   * @param chosen whether the asker is a host that sends through this router
   */
  record Ask(long tick, boolean chosen) implements Beacon {}

  /**
   * A router's answer.
   *
   * @param tick that of the question
   * @param hosts those that have chosen it, if a router asked
   */
  record Answer(long tick, Offer offer, List<Integer> hosts) implements Beacon {}

  /** The connection between that host and its router has broken, as when the host is killed. */
  record Lost(int host) implements Beacon {}

  static Beacon read(Input in) {
    return switch (in.u8()) {
      case 0 -> new Ask(in.varlong(), in.bool());
      case 1 -> new Answer(in.varlong(), in.oneOf(Offer.values()), in.list(Input::varint));
      case 2 -> new Lost(in.varint());
      default -> throw new MalformedException("a beacon is of no known kind");
    };
  }

  default byte[] toBytes() {
    Output out = new Output(16);
    switch (this) {
      case Ask ask -> out.u8(0).varint(ask.tick()).bool(ask.chosen());
      case Answer answer -> {
        out.u8(1).varint(answer.tick()).u8(answer.offer().ordinal()).varint(answer.hosts().size());
        answer.hosts().forEach(out::varint);
      }
      case Lost lost -> out.u8(2).varint(lost.host());
    }
    return out.toBytes();
  }
}
