package dev.skald.cli.admin;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.core.cluster.Topology;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code skald end-recovery}. */
@CommandLine.Command(
    name = "end-recovery",
    description = {
      "Have a restored cluster take requests as new from now on.",
      "Wait until no client can repeat a request that was lost: a repeat that comes afterwards may"
          + " be charged again."
    })
public final class EndRecoveryCommand extends ClusterCommand {
  @CommandLine.Option(
      names = "--all",
      description =
          "Also take the work that is still in doubt as new. First resolve every listed call that"
              + " was applied, and reconcile: whatever the old cluster did for that work may be done again.")
  private boolean all;

  @Override
  protected JsonNode ask(Transport cluster) {
    int ended = 0;
    int epoch = 0;
    // Only some shards may have lost work, but all must go on in the same epoch.
    for (int told = -1; told < epoch; ) {
      told = epoch;
      for (int hash = 0; hash < Topology.HASHES; ) {
        HttpCall call = HttpCall.of("POST", "v1", "admin", "end-recovery", Integer.toString(hash));
        call = call.query("epoch", Integer.toString(epoch)).query("all", all ? "true" : "");
        JsonNode shard = cluster.send(call).join();
        ended += shard.path("ended").asInt();
        epoch = Math.max(epoch, shard.path("epoch").asInt());
        hash = shard.path("end").asInt();
      }
    }
    return JsonNodeFactory.instance.objectNode().put("ended", ended);
  }

  @Override
  protected void show(JsonNode answer, Screen screen) {
    if (all) {
      screen.line(
          "No more calls will be held. Listed work, and each saga in doubt that comes to complete, still waits in: skald stalled");
    } else if (answer.path("ended").asInt() == 0) {
      screen.line("The cluster is not recovering.");
    } else {
      screen.line("The recovery has ended.");
      screen.line(Recovery.IN_DOUBT);
    }
  }
}
