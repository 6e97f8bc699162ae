package dev.skald.core.host;

import dev.skald.core.port.Loop;
import dev.skald.core.routing.Gateway;
import dev.skald.core.routing.Request;
import java.util.List;

/**
 * Whether this node can serve one shard's requests. A replica that hears no leader is no proof that
 * it can't, since requests go around a cut link and replication does not. So it then tries one.
 */
final class Contact {
  /** Long enough for an election, or for a request to find its way around. */
  private static final long LASTS_MILLIS = 2500;

  private static final long TRY_MILLIS = 300;

  private final Loop loop;
  private final int shard;
  private long lastsUntil;
  private long nextTry;

  Contact(Loop loop, int shard) {
    this.loop = loop;
    this.shard = shard;
    lastsUntil = loop.millis();
    nextTry = lastsUntil + TRY_MILLIS;
  }

  /** Call it at each tick. Returns whether a leader has lately been in reach. */
  boolean check(boolean knowsLeader, Gateway gateway) {
    long now = loop.millis();
    if (knowsLeader) {
      lastsUntil = now + LASTS_MILLIS;
      nextTry = now + TRY_MILLIS;
    } else if (now >= nextTry) {
      nextTry = now + TRY_MILLIS;

      gateway.submit(
          List.of(new Request.ListStalled(shard, "", 1)),
          answers -> {
            if (answers.getFirst().code().succeeded()) {
              lastsUntil = loop.millis() + LASTS_MILLIS;
            }
          });
    }
    return now < lastsUntil;
  }
}
