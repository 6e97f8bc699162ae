package dev.skald.cli.ops;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.core.cluster.Topology;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code skald release-calls}. */
@CommandLine.Command(
    name = "release-calls",
    description = "Let a restored cluster make outside calls.")
final class ReleaseCallsCommand extends ClusterCommand {
  @CommandLine.Option(
      names = "--accept-new-keys",
      description =
          "Also send the calls that are held because their first keys can't be known. A repeated"
              + " purchase may then be charged twice; run without this first, to see when it can't.")
  private boolean acceptNewKeys;

  @Override
  JsonNode ask(Transport cluster) {
    int released = 0;
    long heldFrom = Long.MAX_VALUE;
    long heldUntil = 0;
    long otherKeysBefore = 0;
    for (int hash = 0; hash < Topology.HASHES; ) {
      HttpCall call = HttpCall.of("POST", "v1", "admin", "release-calls", Integer.toString(hash));
      JsonNode shard = cluster.send(call.query("newKeys", acceptNewKeys ? "accept" : "")).join();
      heldFrom = Math.min(heldFrom, shard.path("heldFrom").asLong(Long.MAX_VALUE));
      heldUntil = Math.max(heldUntil, shard.path("heldUntil").asLong(0));
      otherKeysBefore = Math.max(otherKeysBefore, shard.path("otherKeysBefore").asLong(0));
      released += shard.path("released").asInt();
      hash = shard.path("end").asInt();
    }
    ObjectNode answer = JsonNodeFactory.instance.objectNode().put("released", released);
    return heldUntil == 0
        ? answer
        : answer
            .put("heldFrom", heldFrom)
            .put("heldUntil", heldUntil)
            .put("otherKeysBefore", otherKeysBefore);
  }

  @Override
  void show(JsonNode answer, Screen screen) {
    if (answer.has("heldUntil")) {
      warnOfHold(answer, err());
    } else if (answer.path("released").asInt() == 0 && !acceptNewKeys) {
      screen.line("No shard was holding its calls.");
    } else {
      screen.line("Outside calls go on. Any that can't be settled stay in: skald stalled");
    }
  }

  private static void warnOfHold(JsonNode answer, Screen screen) {
    screen.line(
        "WARNING: new purchases can't call out yet. The calls of sagas and keyed requests that come before "
            + Text.time(answer.path("heldUntil"))
            + " stay held, since a repeat of a lost one might get other keys. Other calls go on.");
    screen.line("To send them all, run this command again with --accept-new-keys. That is safe if");
    String stoppedBy = Text.time(answer.path("heldFrom"));
    if (answer.path("otherKeysBefore").asLong() != 0) {
      screen.line(
          "  no client repeats a request that it first made between the backup and "
              + Text.time(answer.path("otherKeysBefore"))
              + ", and");
      stoppedBy = "a retention had passed since the backup";
    }
    screen.line(
        "  the old cluster stopped before "
            + stoppedBy
            + ", or no client uses a saga's id or an Idempotency-Key for a second purchase with the same body.");
    screen.line(
        "Until then those sagas wait, and you can resolve single calls from: skald stalled");
    screen.line(
        "Decide soon: if the backup is older than a service's key lifetime, a call that has waited for ten minutes stays listed even then.");
  }
}
