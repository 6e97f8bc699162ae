package dev.skald.core.leader;

import dev.skald.core.context.Context;
import dev.skald.core.request.JsonObject;
import dev.skald.core.usercode.Reconciliation;
import dev.skald.model.catalog.Address;
import java.time.Instant;
import java.util.stream.IntStream;

/** Lists a shard that may have gone back in time while the others did not. */
final class LostWrites {
  private LostWrites() {}

  /** For a new leader, in the batch that records the loss. */
  static void listIfAny(Context context) {
    if (!context.lineage.wentBack()) {
      return;
    }
    int from = context.shard.id();
    int to = context.shard.end();
    long since = context.restores.doubtedSince(context.restores.latest() - 1);
    // An entry needs an owner, by which a dismissal finds this shard.
    Address owner =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> new Address("lost-writes", Integer.toString(number)))
            .filter(address -> context.shard.holds(address.hash()))
            .findFirst()
            .orElseThrow();
    String reason =
        "shard "
            + from
            + "-"
            + to
            + " may have lost its side of every saga and event since "
            + Instant.ofEpochMilli(since)
            + ": compare the journals of that time, put right what only one side has, and dismiss this";
    JsonObject body =
        new JsonObject().number("start", from).number("end", to).number("since", since);
    Reconciliation.ofLoss(since).list(context.stalledWork, owner, reason, body.toBytes());
  }
}
