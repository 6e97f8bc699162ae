package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.core.context.Context;
import dev.skald.core.lease.Arrivals;
import dev.skald.core.lease.Lease;
import dev.skald.core.port.Loop;
import dev.skald.core.routing.Leaders;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Gives each of one leader's attempts at a limited service a permit from its node's {@link Lease}.
 */
final class Permits {
  /** A server that is silent for this long, and may lack the service, is taken to. */
  static final long SILENT_MILLIS = 2 * Lease.MILLIS;

  private final Context context;
  private final String service;
  private final Loop loop;
  private final Lease lease;
  private final Lease.Claim claim;

  /** The permits of the attempts that wait for their marks to commit. */
  private final Map<InFlightCall, Long> marked = new HashMap<>();

  private final Map<InFlightCall, Arrivals.Trip> departed = new HashMap<>();

  /** The attempts that have ended, or lost their leader, but may still be busying the service. */
  private final List<InFlightCall> lingering = new ArrayList<>();

  /** The permit that {@link #any} has set aside, since other loops take from the lease too. */
  private long next = Lease.NONE;

  /** The attempts whose time-outs the lease has been told. */
  private final Set<InFlightCall> timed = new HashSet<>();

  /** When calls will have waited too long for a server that does not answer. */
  private long silentAt = Long.MAX_VALUE;

  private boolean lacksServer;

  Permits(Context context, String service) {
    this.context = context;
    this.service = service;
    loop = context.loop;
    lease =
        context
            .env
            .leases()
            .of(requireNonNull(context.catalog.service(service)).service(), loop.millis());
    claim = lease.join(loop, context.shard.id());
  }

  /** Whether a call may have its turn, which is to be listed if it {@link #lacksServer}. */
  boolean any() {
    if (next == Lease.NONE) {
      next = lease.take(claim, loop.millis());
    }
    return next != Lease.NONE || lacksServer;
  }

  /** Whether this round's calls get no permit, since the server's build lacks their service. */
  boolean lacksServer() {
    return lacksServer && next == Lease.NONE;
  }

  void use(InFlightCall flight) {
    lease.mayStayOpen(flight.timeout());
    timed.add(flight);
    marked.put(flight, next);
    next = Lease.NONE;
  }

  /** Whether the attempt may begin now. It may not if the lease has run out since its mark. */
  boolean depart(InFlightCall flight) {
    Long permit = marked.remove(flight);
    long now = loop.millis();
    if (permit == null || !lease.depart(permit, now)) {
      release(flight);
      return false;
    }
    Call call = flight.call();
    departed.put(flight, lease.begin(call.action(), call.purpose() == Call.Purpose.UNDO, now));
    return true;
  }

  void ended(InFlightCall flight) {
    if (flight.hasOpenWork()) {
      lingering.add(flight);
    } else {
      release(flight);
    }
  }

  private void release(InFlightCall flight) {
    if (timed.remove(flight)) {
      lease.closed(flight.timeout());
    }
    Arrivals.Trip trip = departed.remove(flight);
    if (trip != null) {
      lease.end(trip, loop.millis());
    } else if (marked.remove(flight) != null) {
      lease.drop(1);
    }
  }

  private void releaseLingering(Predicate<InFlightCall> isOver) {
    for (var each = lingering.iterator(); each.hasNext(); ) {
      InFlightCall flight = each.next();
      if (isOver.test(flight)) {
        each.remove();
        release(flight);
      }
    }
  }

  /** Ends a round, with the numbers of calls that wait only for permits. */
  void report(int newCalls, int heldCalls) {
    releaseLingering(flight -> !flight.hasOpenWork());
    putBack();
    long now = loop.millis();
    lease.report(claim, newCalls, heldCalls, now);
    // Listing the calls may take many rounds, and lasts until none is due.
    boolean waits = newCalls + heldCalls > 0 && !lease.isValid(now);
    silentAt = waits ? Math.min(silentAt, now + SILENT_MILLIS) : Long.MAX_VALUE;
    lacksServer = now >= silentAt && context.agreement().lacksService(service);
  }

  private void putBack() {
    if (next != Lease.NONE) {
      lease.putBack(claim, next);
      next = Lease.NONE;
    }
  }

  /** The leader has ended. Its node goes on reporting its attempts until they are over. */
  void close(List<InFlightCall> orphans) {
    lingering.addAll(orphans);
    putBack();
    lease.leave(claim);
    reportOrphans();
  }

  private void reportOrphans() {
    long now = loop.millis();
    releaseLingering(flight -> flight.orphanIsOver(now));
    lease.report(claim, 0, 0, now);
    if (!lingering.isEmpty()) {
      loop.schedule(Leaders.TICK_MILLIS, this::reportOrphans);
    }
  }
}
