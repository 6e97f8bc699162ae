package dev.skald.cli.admin;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.core.cluster.Topology;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code skald release-calls}. */
@CommandLine.Command(
    name = "release-calls",
    description = {
      "Let a restored cluster make outside calls.",
      "Stop the cluster that was backed up for good first."
    })
public final class ReleaseCallsCommand extends ClusterCommand {
  @Override
  protected JsonNode ask(Transport cluster) {
    int released = 0;
    Recovery recovery = Recovery.NONE;
    for (int hash = 0; hash < Topology.HASHES; ) {
      HttpCall call = HttpCall.of("POST", "v1", "admin", "release-calls", Integer.toString(hash));
      JsonNode shard = cluster.send(call).join();
      released += shard.path("released").asInt();
      recovery = recovery.and(Recovery.of(shard));
      hash = shard.path("end").asInt();
    }
    return recovery.addTo(JsonNodeFactory.instance.objectNode().put("released", released));
  }

  @Override
  protected void show(JsonNode answer, Screen screen) {
    if (answer.path("released").asInt() == 0) {
      screen.line("No shard was holding its calls.");
    }
    Recovery.of(answer).show(screen);
  }
}
