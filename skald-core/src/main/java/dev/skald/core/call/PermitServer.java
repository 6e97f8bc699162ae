package dev.skald.core.call;

import dev.skald.api.Service;
import dev.skald.core.context.Context;
import dev.skald.core.frame.Frames;
import dev.skald.core.model.Address;
import dev.skald.core.wire.Input;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Holds the whole cluster to one service's limits, by dealing permits in turn to the shards that
 * ask. It runs in the leader of the shard that the service's name hashes to, and stores nothing.
 */
final class PermitServer {
  /**
   * Under a rate limit, a new server waits this long, since it can't know the last second's calls.
   */
  private static final long LAST_SECOND_MILLIS = 1000 + Arrivals.WAY_MILLIS;

  /**
   * A holder that is silent for this long is taken to be dead, with its calls ended. A new server
   * listens for as long, to hear what is in flight.
   */
  private static final long FORGET_MILLIS = 5 * Permits.REPEAT_MILLIS;

  /** The rest of the rate allows for a forgotten holder that wakes, and makes its few calls. */
  private static final double USED_SHARE = 0.97;

  private static final double BURST_SECONDS = 0.03;

  /**
   * The share of a limit in flight that held-back calls may take, for some seconds after a new
   * call. Retries that hang would otherwise take it all.
   */
  private static final double HELD_IN_FLIGHT = 0.6;

  private static final long NEW_CALLS_EXPECTED_MILLIS = 10_000;

  private static final class Holder {
    final long id;
    final int node;
    final int shard;
    long granted;
    long announced;
    long spent;
    long ended;
    long wantedTotal;
    long urgentTotal;
    long heardAt;

    Holder(long id, int node, int shard, PermitReport report) {
      this.id = id;
      this.node = node;
      this.shard = shard;
      granted = spent = ended = report.ended();
    }
  }

  private final Context context;
  private final Service<?> service;
  private final Map<Long, Holder> holders = new LinkedHashMap<>();
  private final SequencedSet<Holder> asking = new LinkedHashSet<>();

  /** Those of the asking that have new calls waiting. */
  private final SequencedSet<Holder> urgent = new LinkedHashSet<>();

  private final Bucket bucket;
  private final LastSecond lastSecond;
  private final long opensAt;
  private long inFlight;
  private long urgentAt;
  private long tickedAt;
  private double turnsOwed;

  /** {@code since} is when this leader took the shard. */
  PermitServer(Context context, Service<?> service, long since) {
    this.context = context;
    this.service = service;
    tickedAt = context.loop.millis();
    bucket = new Bucket(since, 0);
    lastSecond = new LastSecond(since);
    urgentAt = since - NEW_CALLS_EXPECTED_MILLIS;
    opensAt = since + (service.maxPerSecond() > 0 ? LAST_SECOND_MILLIS : FORGET_MILLIS);
  }

  static int hashOf(String service) {
    return new Address("service", service).hash();
  }

  void receive(int node, int shard, Input frame) {
    long id = frame.i64();
    PermitReport report = PermitReport.read(frame);
    boolean wantsAnswer = frame.u8() != 0;
    Holder holder = holders.computeIfAbsent(id, unused -> new Holder(id, node, shard, report));
    holder.heardAt = context.loop.millis();
    // It may hold permits from an earlier permit server.
    grant(holder, Math.max(0, report.received() - holder.granted));
    account(holder, report.spent(), report.ended());
    holder.wantedTotal = report.received() + report.wanted();
    holder.urgentTotal = report.received() + report.urgent();
    enqueue(holder);
    if (wantsAnswer) {
      announce(holder, holder.announced);
    }
  }

  private void enqueue(Holder holder) {
    if (holder.wantedTotal > holder.granted) {
      asking.add(holder);
    } else {
      asking.remove(holder);
    }
    if (holder.urgentTotal > holder.granted) {
      urgent.add(holder);
      urgentAt = context.loop.millis();
    } else {
      urgent.remove(holder);
    }
  }

  private void grant(Holder holder, long permits) {
    holder.granted += permits;
    inFlight += permits;
    lastSecond.allowed(permits);
  }

  private void account(Holder holder, long spent, long ended) {
    lastSecond.made(context.loop.millis(), Math.max(0, spent - holder.spent));
    inFlight -= Math.max(0, ended - holder.ended);
    holder.spent = Math.max(holder.spent, spent);
    holder.ended = Math.max(holder.ended, ended);
  }

  /**
   * Deals what the limits allow. A commit comes first, to prove that there is no other permit
   * server.
   */
  void deal() {
    long now = context.loop.millis();
    if (asking.isEmpty() || now < opensAt) {
      return;
    }
    double rate = USED_SHARE * service.maxPerSecond();
    bucket.fill(now, rate, 1 + BURST_SECONDS * rate);
    lastSecond.advance(now);
    Set<Holder> served = new LinkedHashSet<>();
    while (!asking.isEmpty() && hasRoom(rate) && (!urgent.isEmpty() || hasRoomForHeld(rate, now))) {
      boolean heldTurn = urgent.isEmpty() || turnsOwed >= 1;
      turnsOwed = heldTurn ? 0 : turnsOwed + Throttle.HELD_SHARE;
      Holder holder = (heldTurn ? asking : urgent).removeFirst();
      bucket.take(0);
      grant(holder, 1);
      served.add(holder);
      enqueue(holder);
    }
    for (Holder holder : served) {
      long total = holder.granted;
      context.afterCommit(() -> announce(holder, total));
    }
  }

  private boolean hasRoom(double rate) {
    return (rate == 0 || (bucket.tokens() >= 1 && lastSecond.count() < rate))
        && (service.maxInFlight() == 0 || inFlight < service.maxInFlight());
  }

  /** While new calls are expected, held-back ones leave them a burst's worth of the rate too. */
  private boolean hasRoomForHeld(double rate, long now) {
    return now - urgentAt >= NEW_CALLS_EXPECTED_MILLIS
        || ((rate == 0 || lastSecond.count() < (1 - BURST_SECONDS) * rate)
            && (service.maxInFlight() == 0 || inFlight < HELD_IN_FLIGHT * service.maxInFlight()));
  }

  private void announce(Holder holder, long total) {
    holder.announced = total;
    context.loop.send(
        holder.node,
        Frames.start(Frames.Kind.PERMIT, holder.shard, 48)
            .string(service.name())
            .i64(holder.id)
            .varint(total)
            .toBytes());
  }

  void tick() {
    long now = context.loop.millis();
    // While this loop stood still, it could hear nobody.
    long deaf = now - tickedAt > 2 * Permits.REPEAT_MILLIS ? now - tickedAt : 0;
    tickedAt = now;
    for (var each = holders.values().iterator(); each.hasNext(); ) {
      Holder holder = each.next();
      holder.heardAt = Math.min(now, holder.heardAt + deaf);
      if (now - holder.heardAt > FORGET_MILLIS) {
        account(holder, holder.granted, holder.granted);
        asking.remove(holder);
        urgent.remove(holder);
        each.remove();
      }
    }
  }
}
