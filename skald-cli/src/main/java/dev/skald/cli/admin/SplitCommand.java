package dev.skald.cli.admin;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "split",
    description = "Start halving one shard, such as a busy one. Shards are never joined again.")
public final class SplitCommand extends NodesCommand {
  @Parameters(index = "0", paramLabel = "SHARD", description = "Its id, as status --shards shows.")
  private int shard;

  @Override
  protected JsonNode ask(Transport cluster) {
    // Naming the whole range makes the request safe to repeat.
    String end =
        cluster
            .send(HttpCall.of("GET", "v1", "routes"))
            .join()
            .path("shards")
            .valueStream()
            .filter(each -> each.path("start").asInt() == shard)
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("There is no shard " + shard))
            .path("end")
            .asString();
    return cluster
        .send(HttpCall.of("POST", "v1", "admin", "shards", shard + "-" + end, "split"))
        .join();
  }
}
