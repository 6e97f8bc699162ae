package dev.skald.simulation;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Challenge;
import java.util.List;
import java.util.stream.Stream;

/** Begins a wait on each shard of a healed cluster, and checks that all of them end on time. */
final class Punctuality {
  private static final String TYPE = Challenge.SAGA.name();

  /** Other loads' hangs and backlogs, and frames that were delayed, may still hold a shard up. */
  private static final long PATIENCE_MILLIS = 60_000;

  private Punctuality() {}

  static void check(World world) {
    byte[] unapproved = Json.write(new Challenge("punctual", "punctual", true, false));
    List<Request> starts =
        world.cluster().topology().shards().stream()
            .<Request>map(shard -> Request.start(TYPE, idOn(shard), unapproved, 0))
            .toList();
    world.client().ask(starts);
    long limit = world.time().trueMillis() + PATIENCE_MILLIS;
    for (Request start : starts) {
      while (world.client().askOk(start).path("status").asString().equals("running")) {
        Invariant.WAITS_END_ON_TIME.require(
            world.time().trueMillis() < limit,
            () -> "A wait of a second still runs: " + world.client().askOk(start));
        world.time().runFor(Challenge.WAIT.toMillis());
      }
    }
  }

  private static String idOn(ShardSpec shard) {
    return Stream.iterate(0, n -> n + 1)
        .map(n -> "punctual" + n)
        .filter(id -> shard.holds(new Address(TYPE, id).hash()))
        .findFirst()
        .orElseThrow();
  }
}
