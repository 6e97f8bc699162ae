package dev.skald.core.routing;

import dev.skald.core.model.Catalog;
import dev.skald.core.request.Request;
import java.util.HashMap;
import java.util.Map;

/**
 * What crowded leaders have asked one gateway to refuse for them. A hold is for one queue of one
 * shard, and for one token or one of its keys. It lasts only until that queue has room again.
 */
final class Holds {
  private record Queue(int shard, boolean starts, String token) {
    Queue(int shard, Request request) {
      this(shard, request instanceof Request.Start, request.caller());
    }
  }

  /** When the holds on one token end. */
  private static final class Ends {
    long ofToken = Long.MIN_VALUE;
    final Map<Long, Long> byKey = new HashMap<>();

    boolean holds(long key, long now) {
      return now < byKey.getOrDefault(key, Long.MIN_VALUE);
    }
  }

  private final Map<Queue, Ends> all = new HashMap<>();
  private final Catalog catalog;

  Holds(Catalog catalog) {
    this.catalog = catalog;
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  /** It counts from when the group was sent, since the next request will take as long to arrive. */
  void add(RequestGroup refused, RequestFrames.Hold hold) {
    Ends ends =
        all.computeIfAbsent(
            new Queue(refused.shard(), refused.requests.getFirst()), any -> new Ends());
    long end = refused.sentAt + hold.millis();
    if (hold.wholeToken()) {
      ends.ofToken = Math.max(ends.ofToken, end);
    } else {
      ends.byKey.merge(Share.of(refused.requests, catalog).key(), end, Math::max);
    }
  }

  boolean refuses(int shard, Request request, long now) {
    Ends ends = all.isEmpty() || request.isControl() ? null : all.get(new Queue(shard, request));
    return ends != null
        && (now < ends.ofToken
            || (!ends.byKey.isEmpty() && ends.holds(Share.keyOf(request, catalog), now)));
  }

  boolean refusesInBatch(int shard, Request call, long now) {
    Ends ends = all.get(new Queue(shard, call));
    return ends != null && (ends.holds(Share.BATCHES, now) || refuses(shard, call, now));
  }

  void forgetEnded(long now) {
    all.values().forEach(ends -> ends.byKey.values().removeIf(end -> end <= now));
    all.values().removeIf(ends -> ends.ofToken <= now && ends.byKey.isEmpty());
  }
}
