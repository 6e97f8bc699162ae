package dev.skald.core.routing;

import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Loop;
import dev.skald.core.request.Placing;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.Agreement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What crowded leaders have asked one gateway to refuse for them. A hold is for one queue of one
 * shard, and for one token or one of its keys. It lasts only until that queue has room again.
 *
 * <p>A timer ends it, and so only between rounds. A flooded loop can spend longer than a hold in
 * reading its sockets, and hears nothing from leaders until it has finished.
 */
final class Holds {
  private static final long EVERY_KEY = Long.MAX_VALUE;

  private record Held(int shard, RequestKind kind, String token, long key) {
    Held(int shard, Request request, long key) {
      this(shard, RequestKind.of(request), request.caller(), key);
    }
  }

  private final Set<Held> all = new HashSet<>();
  private final Loop loop;
  private final Catalog catalog;

  Holds(Loop loop, Catalog catalog) {
    this.loop = loop;
    this.catalog = catalog;
  }

  /** Up to half of it is left for the round trip, so that the queue does not run dry. */
  void add(RequestGroup refused, RequestFrames.Hold hold) {
    if (hold.millis() == 0) {
      return;
    }
    long key = hold.wholeToken() ? EVERY_KEY : Share.of(refused.requests, catalog).key();
    Held held = new Held(refused.shard(), refused.requests.getFirst(), key);
    if (all.add(held)) {
      long roundTrip = loop.millis() - refused.sentAt;
      loop.schedule(Math.max(hold.millis() - roundTrip, hold.millis() / 2), () -> all.remove(held));
    }
  }

  boolean refuses(int shard, Request request) {
    return !all.isEmpty()
        && (all.contains(new Held(shard, request, EVERY_KEY))
            || all.contains(new Held(shard, request, Share.keyOf(request, catalog))));
  }

  /** Whether three quarters of these calls, which begin a batch, would be refused. */
  boolean refusesMostOf(List<Request.Invoke> calls, Topology topology) {
    if (all.isEmpty()) {
      return false;
    }
    int refused = 0;
    for (Request call :
        Placing.place(List.copyOf(calls), catalog, Agreement.INITIAL.placements())) {
      int shard = topology.shardOf(call.hash()).id();
      if (all.contains(new Held(shard, call, Share.BATCHES)) || refuses(shard, call)) {
        refused++;
      }
    }
    return 4 * refused >= 3 * calls.size();
  }
}
