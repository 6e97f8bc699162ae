package dev.skald.core.routing;

import dev.skald.core.port.Loop;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Asks leaders whether they still hold a gateway's waits. A leader is silent while a saga runs, so
 * silence can't show that the request or its answer was lost.
 */
final class Inquiries {
  private static final long ROUND_MILLIS = 1000;

  /** A wait is asked about from this age. Most end sooner, and cost nothing. */
  static final long FROM_MILLIS = 500;

  private record Addressee(int shard, int node) {}

  private record Inquiry(Addressee addressee, List<Long> groups) {}

  private final Loop loop;
  private final int index;
  private final Leaders leaders;
  private final LongSupplier ids;
  private final Map<Addressee, List<Long>> unsent = new LinkedHashMap<>();
  private final Map<Long, Inquiry> unanswered = new LinkedHashMap<>();
  private long nextRound;

  /** {@code ids} gives numbers that none of the gateway's groups has. */
  Inquiries(Loop loop, int index, Leaders leaders, LongSupplier ids) {
    this.loop = loop;
    this.index = index;
    this.leaders = leaders;
    this.ids = ids;
    nextRound = loop.millis();
  }

  /** Begins a round if one is due. Whoever ignored the last may no longer lead. */
  boolean begin(long now) {
    if (now < nextRound) {
      return false;
    }
    nextRound = now + ROUND_MILLIS;
    for (Inquiry silent : unanswered.values()) {
      leaders.guessPast(silent.addressee.shard, silent.addressee.node);
    }
    unanswered.clear();
    return true;
  }

  void add(int shard, int node, long group) {
    unsent.computeIfAbsent(new Addressee(shard, node), any -> new ArrayList<>()).add(group);
  }

  void send() {
    unsent.forEach(
        (to, groups) -> {
          long id = ids.getAsLong();
          unanswered.put(id, new Inquiry(to, groups));
          loop.send(to.node, Exchange.inquiryFrame(to.shard, index, id, groups));
        });
    unsent.clear();
  }

  /** Takes the rest of an answer, and gives the groups that it shows to be lost. */
  List<Long> receive(long id, Input frame) {
    Inquiry inquiry = unanswered.remove(id);
    if (inquiry == null) {
      return List.of();
    }
    return switch (Exchange.readFate(frame)) {
      case MISSING -> Exchange.readIds(frame);
      case NOT_LEADER -> {
        leaders.doubt(inquiry.addressee.shard, inquiry.addressee.node, frame.varint() - 1);
        yield inquiry.groups;
      }
      case ANSWERED, UNKNOWN -> throw new MalformedException("that is no answer to an inquiry");
    };
  }
}
