package dev.skald.core.call;

import dev.skald.core.context.Context;
import dev.skald.core.frame.Frames;
import dev.skald.core.routing.LeaderClient;
import dev.skald.core.routing.Leaders;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * One leader's permits to call a service that has limits. It asks the service's {@link
 * PermitServer}.
 */
final class Permits {
  /** While it wants or holds any, a leader asks for an answer at least this often. */
  static final long REPEAT_MILLIS = 200;

  /**
   * A service counts a call when it arrives. Until it is answered, a call is taken to be on its way
   * for this long, which covers a handshake or a pause at either end.
   */
  static final long WAY_MILLIS = 150;

  private final Context context;
  private final String service;
  private final int serverHash;
  private final long holder;

  /** When each call that may not have arrived was launched, the oldest first. */
  private final SequencedMap<InFlightCall, Long> onTheWay = new LinkedHashMap<>();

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

  void use() {
    used++;
  }

  void launched(InFlightCall flight) {
    onTheWay.put(flight, context.loop.millis());
  }

  void ended(InFlightCall flight) {
    spent += onTheWay.remove(flight) == null ? 0 : 1;
    ended++;
  }

  void receive(Input frame) {
    if (frame.i64() == holder) {
      received = Math.max(received, Math.min(frame.varlong(), received + PermitReport.MOST_WANTED));
      repeatedAt = context.loop.millis();
      server.answered(repeatedAt);
    }
  }

  /** Gives up the permits that no ready call needs, and tells the permit server of any change. */
  void report(int newCalls, int heldCalls) {
    int ready = newCalls + heldCalls;
    long now = context.loop.millis();
    while (!onTheWay.isEmpty() && now - onTheWay.firstEntry().getValue() >= WAY_MILLIS) {
      onTheWay.pollFirstEntry();
      spent++;
    }
    long surplus = Math.max(0, received - used - ready);
    used += surplus;
    spent += surplus;
    ended += surplus;
    int wanted = (int) Math.min(PermitReport.MOST_WANTED, ready - (received - used));
    int urgent = Math.clamp(newCalls - (received - used), 0, wanted);
    PermitReport report = new PermitReport(received, spent, ended, wanted, urgent);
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
      reported = report;

      Output frame = Frames.start(Frames.Kind.PERMIT_REQUEST, shard, 64).i32(context.shard.id());
      report.writeTo(frame.string(service).i64(holder)).u8(repeats ? 1 : 0);
      context.loop.send(server.node(), frame.toBytes());
    }
  }
}
