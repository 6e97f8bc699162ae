package dev.skald.core.call;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.context.Context;
import dev.skald.core.frame.Frames;
import dev.skald.core.routing.LeaderClient;
import dev.skald.core.routing.Leaders;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * One leader's permits to call a service that has limits. It asks the service's {@link
 * PermitServer}.
 */
final class Permits {
  /** While it wants or holds any, a leader asks for an answer at least this often. */
  static final long REPEAT_MILLIS = 200;

  private final Context context;
  private final String service;
  private final int serverHash;
  private long holder;

  private final Arrivals arrivals = new Arrivals();

  /** The calls that have a permit and have not been launched. */
  private final Set<InFlightCall> marked = new HashSet<>();

  /** The calls that have ended, or lost their leader, but may still be busying the service. */
  private final List<InFlightCall> lingering = new ArrayList<>();

  private long received;
  private long used;
  private long spent;
  private long ended;
  private PermitReport reported = new PermitReport(0, 0, 0, 0, 0);
  private final LeaderClient server;
  private int serverShard;
  private long polledAt;
  private long repeatedAt;

  Permits(Context context, String service) {
    this.context = context;
    this.service = service;
    serverHash = PermitServer.hashOf(service);
    server = new LeaderClient(context.env.leaders());
    holder = context.loop.random().nextLong();
  }

  boolean any() {
    return used < received;
  }

  void use(InFlightCall flight) {
    marked.add(flight);
    used++;
  }

  void launched(InFlightCall flight) {
    marked.remove(flight);
    arrivals.launched(flight, context.loop.millis());
  }

  void ended(InFlightCall flight, Ending ending) {
    if (!(ending instanceof Ending.Failed)) {
      arrivals.answered(flight, context.loop.millis());
    }
    if (flight.hasOpenWork()) {
      lingering.add(flight);
    } else {
      release(flight);
    }
  }

  private void release(InFlightCall flight) {
    spent += marked.remove(flight) || arrivals.remove(flight) ? 1 : 0;
    ended++;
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

  /** The leader has ended. Its node goes on reporting its calls until they are over. */
  void close(List<InFlightCall> orphans) {
    lingering.addAll(orphans);
    // The server forgets the old name, and with it any permits that can no longer be received.
    holder = context.loop.random().nextLong();
    reportOrphans();
  }

  /** It can hear no answer, so it tells each replica that might have the permit server. */
  private void reportOrphans() {
    long now = context.loop.millis();
    releaseLingering(flight -> flight.orphanIsOver(now));
    PermitReport report = update(0, 0, now);
    ShardSpec shard = context.env.topology().shardOf(serverHash);
    if (!report.idle() || !reported.idle()) {
      shard.nodes().forEach(node -> send(node, shard.id(), report, false));
    }
    if (!report.idle()) {
      context.loop.schedule(REPEAT_MILLIS, this::reportOrphans);
    }
  }

  void receive(Input frame) {
    if (frame.i64() == holder) {
      received = Math.max(received, Math.min(frame.varlong(), received + PermitReport.MOST_WANTED));
      repeatedAt = context.loop.millis();
      server.answered(repeatedAt);
    }
  }

  /** Gives up the permits that no ready call needs. */
  private PermitReport update(int newCalls, int heldCalls, long now) {
    int ready = newCalls + heldCalls;
    spent += arrivals.takeArrived(now);
    long surplus = Math.max(0, received - used - ready);
    used += surplus;
    spent += surplus;
    ended += surplus;
    int wanted = (int) Math.min(PermitReport.MOST_WANTED, ready - (received - used));
    int urgent = Math.clamp(newCalls - (received - used), 0, wanted);
    return new PermitReport(received, spent, ended, wanted, urgent);
  }

  /** Tells the permit server of any change. */
  void report(int newCalls, int heldCalls) {
    long now = context.loop.millis();
    releaseLingering(flight -> !flight.hasOpenWork());
    PermitReport report = update(newCalls, heldCalls, now);
    if (reported.idle() && report.equals(reported)) {
      return;
    }
    int shard = context.env.topology().shardOf(serverHash).id();
    if (reported.idle() || shard != serverShard) {
      serverShard = shard;
      repeatedAt = polledAt = now;
      server.begin(shard, now);
    }
    // Once a tick is enough. A redirect changes what all of a node's shards believe, so if each
    // followed every redirect at once, one request would cause several.
    boolean moved = false;
    if (now - polledAt >= Leaders.TICK_MILLIS) {
      polledAt = now;
      moved = server.poll(now) == LeaderClient.Advice.START_OVER;
    }
    boolean repeats = now - repeatedAt >= REPEAT_MILLIS;
    if (repeats || moved || !report.equals(reported)) {
      repeatedAt = repeats ? now : repeatedAt;
      send(server.node(), shard, report, repeats);
    }
  }

  private void send(int node, int shard, PermitReport report, boolean wantsAnswer) {
    reported = report;
    Output frame = Frames.start(Frames.Kind.PERMIT_REQUEST, shard, 64).i32(context.shard.id());
    report.writeTo(frame.string(service).i64(holder)).u8(wantsAnswer ? 1 : 0);
    context.loop.send(node, frame.toBytes());
  }
}
