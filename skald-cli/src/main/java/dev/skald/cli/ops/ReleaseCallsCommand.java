package dev.skald.cli.ops;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.core.cluster.Topology;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code skald release-calls}. */
@CommandLine.Command(
    name = "release-calls",
    description = "Let a restored cluster make outside calls.")
final class ReleaseCallsCommand extends ClusterCommand {
  @Override
  JsonNode ask(Transport cluster) {
    int released = 0;
    for (int hash = 0; hash < Topology.HASHES; ) {
      JsonNode shard =
          cluster
              .send(HttpCall.of("POST", "v1", "admin", "release-calls", Integer.toString(hash)))
              .join();
      released += shard.path("released").asInt();
      hash = shard.path("end").asInt();
    }
    return JsonNodeFactory.instance.objectNode().put("released", released);
  }

  @Override
  void show(JsonNode answer, Screen screen) {
    screen.line(
        answer.path("released").asInt() == 0
            ? "No shard was holding its calls."
            : "Outside calls go on. Any that can't be settled stay in: skald stalled");
  }
}
