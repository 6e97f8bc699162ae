package dev.skald.core.health;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Loop;
import dev.skald.core.request.Request;
import dev.skald.core.routing.Gateway;
import java.util.List;

/**
 * Whether this node can serve the requests of any shard. That none of its replicas hears a leader
 * is no proof that it can't: requests go around a cut link, and it can forward them to shards that
 * it does not hold. So it then sends a request, to each shard in turn.
 */
final class Contact {
  /** Long enough for an election, or for a request to find its way around. */
  private static final long LASTS_MILLIS = 2500;

  private static final long TRY_MILLIS = 300;

  private final Loop loop;
  private long lastsUntil;
  private long nextTry;
  private int turn;

  Contact(Loop loop) {
    this.loop = loop;
    lastsUntil = loop.millis();
    nextTry = lastsUntil + TRY_MILLIS;
  }

  /** Call it at each tick. Returns whether a leader has lately been in reach. */
  boolean check(boolean knowsLeader, List<ShardSpec> shards, Gateway gateway) {
    long now = loop.millis();
    if (knowsLeader) {
      lastsUntil = now + LASTS_MILLIS;
      nextTry = now + TRY_MILLIS;
    } else if (now >= nextTry) {
      nextTry = now + TRY_MILLIS;
      int tried = Math.floorMod(turn++, shards.size());
      gateway.submit(
          List.of(new Request.ListStalled(shards.get(tried).id(), "", 1)),
          answers -> {
            if (answers.getFirst().code().succeeded()) {
              lastsUntil = loop.millis() + LASTS_MILLIS;
              turn = tried; // It keeps to a shard that answers.
            }
          });
    }
    return now < lastsUntil;
  }
}
