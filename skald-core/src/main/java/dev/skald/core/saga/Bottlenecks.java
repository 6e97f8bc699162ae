package dev.skald.core.saga;

import dev.skald.core.routing.Share;
import dev.skald.core.routing.Shares;
import dev.skald.core.scheduler.Congestion;
import java.util.HashMap;
import java.util.Map;

/** Shares out the shards and services that have lately been behind, among starts that need them. */
final class Bottlenecks {
  private static final class Bottleneck {
    final Shares<Void> shares = new Shares<>();
    final long foundAt;
    long behindAt;

    Bottleneck(long foundAt) {
      this.foundAt = foundAt;
    }
  }

  /** By a shard's id, or a service's name. */
  private final Map<Object, Bottleneck> all = new HashMap<>();

  boolean isEmpty() {
    return all.isEmpty();
  }

  /** A start has been admitted that needs it, while it had room. */
  void used(Object name, Share share, long now) {
    Bottleneck lately = all.get(name);
    if (lately != null) {
      lately.shares.add(share, 1, now);
    }
  }

  /** It is behind. Gives a start the place of a sender that has had more, if there is one. */
  boolean spares(Object name, Share share, long now) {
    Bottleneck bottleneck = all.computeIfAbsent(name, any -> new Bottleneck(now));
    bottleneck.behindAt = now;
    Shares.Place<Void> place = bottleneck.shares.owedTo(share, 1);
    if (place != null) {
      bottleneck.shares.take(place, 1);
    } else if (now - bottleneck.foundAt < Congestion.LIMIT_MILLIS) {
      // Nobody counted the starts that filled it, so those that go on coming stand in for them.
      bottleneck.shares.add(share, 1, now);
    }
    return place != null;
  }

  void tick(long now) {
    all.values().removeIf(each -> now - each.behindAt > Shares.MEMORY_MILLIS);
    all.values().forEach(each -> each.shares.forgetOld(now));
  }
}
