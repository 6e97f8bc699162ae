package dev.skald.core.lease;

import dev.skald.api.Service;
import dev.skald.core.port.Loop;
import dev.skald.core.routing.Leaders;
import dev.skald.model.catalog.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One node's permits to call one limited service, which all its shards share. They are good until
 * {@link #MILLIS} after it sent the last report that the server has answered, and then are void. It
 * keeps some spare, so that calls need not wait for the server. Any thread may use it.
 */
public final class Lease {
  public static final long MILLIS = 1000;

  /** What {@link #take} gives if there is no permit. */
  public static final long NONE = 0;

  static final long RENEW_MILLIS = MILLIS / 3;

  /** All nodes together send no more reports than this, beyond their renewals. */
  private static final int REPORTS_PER_MILLI = 4;

  /**
   * A node may be this many reports ahead of its share, for calls that wait and permits that are
   * free.
   */
  private static final int REPORTS_AHEAD = 3;

  /** One shard's leader's share. */
  public static final class Claim extends PermitQueue.Member {
    private final Loop loop;
    private final int shard;
    private int permits;

    private Claim(Loop loop, int shard) {
      this.loop = loop;
      this.shard = shard;
    }
  }

  private final Service<?> service;
  private final ServerLink server;
  private final List<Claim> claims = new ArrayList<>();
  private final PermitQueue<Claim> line = new PermitQueue<>();
  private final Departures departures;
  private final Arrivals arrivals;
  private PermitReport reported;
  private int holders = 1;
  private long endsAt;

  /** When the reports so far will be within this node's share. */
  private long evenAt;

  /** Grows whenever the lease runs out. A permit that has been taken is known by its term. */
  private long term = NONE + 1;

  private boolean valid;
  private int spare;
  private long received;
  private long unused;
  private long ended;
  private boolean departedSinceReport;
  private long lateReported;

  /** How many open attempts have each time-out that is longer than the service's. */
  private final NavigableMap<Long, Integer> longTimeouts = new TreeMap<>();

  Lease(Service<?> service, long run, ServerLink server, long now) {
    this.service = service;
    this.server = server;
    departures = new Departures(now);
    arrivals = new Arrivals(now);
    evenAt = now;
    reported = new PermitReport(run, now - MILLIS, 0, 0, 0, 0, List.of(), 0, 0, 0, 0);
  }

  /** The leader of the shard with this hash runs the service's permit server. */
  public static int hashOfServer(String service) {
    return new Address("service", service).hash();
  }

  /** The lower of a service's limits, which bounds how many permits are moved at a time. */
  public static int scarcest(Service<?> service) {
    int least = Math.min(service.maxPerSecond(), service.maxInFlight());
    return least > 0 ? least : Math.max(service.maxPerSecond(), service.maxInFlight());
  }

  public synchronized Claim join(Loop loop, int shard) {
    claims.add(new Claim(loop, shard));
    return claims.getLast();
  }

  /** It may still {@link #report}, with no calls. */
  public synchronized void leave(Claim claim) {
    want(claim, 0, 0);
    claims.remove(claim);
  }

  /** Whether the server has answered lately. */
  public synchronized boolean isValid(long now) {
    expire(now);
    return valid;
  }

  /** A permit, or {@link #NONE}. It must be put back, or depart, or be dropped. */
  public synchronized long take(Claim claim, long now) {
    expire(now);
    if (claim.permits > 0) {
      claim.permits--;
    } else if (spare > 0) {
      spare--;
    } else {
      return NONE;
    }
    return term;
  }

  public synchronized void putBack(Claim claim, long permit) {
    if (permit == term) {
      claim.permits++;
    } else {
      drop(1);
    }
  }

  /**
   * Whether an attempt may begin now, and then must {@link #begin}. If not, its permit is dropped.
   */
  public synchronized boolean depart(long permit, long now) {
    expire(now);
    if (permit != term) {
      drop(1);
      return false;
    }
    departedSinceReport = true;
    departures.add(now, 1);
    return true;
  }

  /** The attempt's permit counts against the rate until it has arrived. It must {@link #end}. */
  public synchronized Arrivals.Trip begin(String action, boolean undo, long now) {
    return arrivals.begin(action, undo, now);
  }

  /** Should this node fall silent, an attempt of it may stay open for so long. */
  public synchronized void mayStayOpen(long millis) {
    if (millis > service.retry().timeout().toMillis()) {
      longTimeouts.merge(millis, 1, Integer::sum);
    }
  }

  /** Takes back one {@link #mayStayOpen}. */
  public synchronized void closed(long millis) {
    longTimeouts.computeIfPresent(millis, (same, open) -> open == 1 ? null : open - 1);
  }

  private long timeoutMillis() {
    return longTimeouts.isEmpty() ? 0 : longTimeouts.lastKey();
  }

  public synchronized void end(Arrivals.Trip trip, long now) {
    arrivals.end(trip, now);
    ended++;
  }

  public synchronized void drop(int permits) {
    unused += permits;
    ended += permits;
  }

  private void expire(long now) {
    arrivals.advance(now);
    if (valid && now >= endsAt) {
      valid = false;
      term++;
      for (Claim claim : claims) {
        drop(claim.permits);
        claim.permits = 0;
      }
      drop(spare);
      spare = 0;
    }
  }

  synchronized void receive(Grant grant, long now) {
    if (grant.run() != reported.run()) {
      return;
    }
    server.answered();
    expire(now);
    long until = grant.askedAt() + MILLIS;
    // A server can't renew what its predecessor granted until it has heard of that.
    if (until > now && grant.total() >= received) {
      endsAt = valid ? Math.max(endsAt, until) : until;
      valid = true;
      holders = Math.max(1, grant.holders());
      spare += (int) (grant.total() - received);
      received = grant.total();
      deal();
    }
  }

  private void want(Claim claim, int newCalls, int heldCalls) {
    int ready = newCalls + heldCalls;
    int surplus = Math.max(0, claim.permits - ready);
    claim.permits -= surplus;
    spare += surplus;
    line.set(claim, (long) ready - claim.permits, (long) newCalls - claim.permits);
    deal();
  }

  private void deal() {
    for (; spare > 0 && line.wanted() > 0; spare--) {
      Claim claim = line.serve(1);
      if (claim.permits++ == 0) {
        claim.loop.execute(() -> {}); // Wakes it for a round.
      }
    }
  }

  /**
   * Ends a round on the claim's loop: says what calls wait, and tells the server if that is due.
   */
  public synchronized void report(Claim claim, int newCalls, int heldCalls, long now) {
    expire(now);
    want(claim, newCalls, heldCalls);
    int enough = enoughSpare(now);
    if (server.hasMoved(now) || isDue(now, enough)) {
      send(claim.loop, claim.shard, enough, now);
    }
  }

  /** Answers a new server, which assumes the worst of this node until it hears from it. */
  synchronized void reportTo(int node, Loop loop, int shard) {
    long now = loop.millis();
    expire(now);
    server.movedTo(node);
    send(loop, shard, enoughSpare(now), now);
  }

  private void send(Loop loop, int shard, int enough, long now) {
    drop(Math.max(0, spare - enough));
    spare = Math.min(spare, enough);
    reported =
        new PermitReport(
            reported.run(),
            Math.max(now, reported.sentAt()),
            received,
            arrivals.total(),
            unused,
            ended,
            arrivals.ages(now),
            line.wanted(),
            line.urgent(),
            enough - spare,
            timeoutMillis());
    departedSinceReport = false;
    lateReported = arrivals.late();
    evenAt = Math.clamp(evenAt, now, now + REPORTS_AHEAD * gapMillis()) + gapMillis();
    server.send(reported, loop, shard);
  }

  /**
   * A tenth of the last second's calls, and more for their chance variation. All nodes together
   * keep under half of a limit, and nothing of a tiny one.
   */
  private int enoughSpare(long now) {
    int rate = claims.isEmpty() ? 0 : departures.count(now);
    return Math.min(
        (int) (rate / 10.0 + 2.5 * Math.sqrt(rate)), scarcest(service) / (2 * holders + 8));
  }

  private long gapMillis() {
    return holders / REPORTS_PER_MILLI;
  }

  private boolean isDue(long now, int enough) {
    long sinceLast = now - reported.sentAt();
    // A node that leads nothing may be about to stop, and what it keeps would count as in flight.
    if (timeoutMillis() > reported.timeoutMillis()
        || (claims.isEmpty() && (spare > 0 || ended > reported.ended()))) {
      return true;
    }
    if (sinceLast >= RENEW_MILLIS) {
      return reported.ended() < received || reported.wanted() > 0 || line.wanted() > 0;
    }
    if (now < evenAt - REPORTS_AHEAD * gapMillis()) {
      return false;
    }
    // A node that has its place in the server's line speaks again only if its need has doubled.
    long come = received - reported.received();
    return line.wanted() > 2 * Math.max(0, reported.wanted() - come)
        || line.urgent() > 2 * Math.max(0, reported.urgent() - come)
        || (spare < enough / 3
            && now >= evenAt
            && departedSinceReport
            && sinceLast >= Leaders.TICK_MILLIS)
        || (service.maxPerSecond() > 0
            && arrivals.late() - lateReported > service.maxPerSecond() / (32 * holders))
        || (service.maxInFlight() > 0
            && ended - reported.ended() > service.maxInFlight() / (16 * holders));
  }
}
