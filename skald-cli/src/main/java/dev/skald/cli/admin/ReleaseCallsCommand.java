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
      "Let a cluster make outside calls after restore or assume-lost.",
      "Stop the cluster that was backed up for good first. Calls and sagas in doubt go on waiting"
          + " in skald stalled, unless you give --same-course."
    })
public final class ReleaseCallsCommand extends ClusterCommand {

  @CommandLine.Option(
      names = "--same-course",
      description =
          "Send calls in doubt under their old keys, and let sagas in doubt complete. A saga that"
              + " was refunded in the lost work can then complete. A call can be made twice if its"
              + " id, name, key, schedule or host has changed since the backup, or if another"
              + " restored cluster has made calls. A deploy takes it back.")
  private boolean sameCourse;

  @CommandLine.Option(
      names = "--despite-changes",
      description =
          "Give --same-course though the code or a setting has changed. Calls are made twice unless"
              + " every build names its steps and calls alike, and each service's host has the old"
              + " keys.")
  private boolean despiteChanges;

  @Override
  protected JsonNode ask(Transport cluster) {
    if (despiteChanges && !sameCourse) {
      throw new IllegalArgumentException("--despite-changes goes with --same-course");
    }
    int released = 0;
    Recovery recovery = Recovery.NONE;
    for (int hash = 0; hash < Topology.HASHES; ) {
      JsonNode shard = release(cluster, hash, false);
      released += shard.path("released").asInt();
      recovery = recovery.and(Recovery.of(shard));
      if (sameCourse && shard.path("changed").asInt() > 0 && !despiteChanges) {
        release(cluster, hash, true); // It refuses and says why, before any other takes the word.
      }
      hash = shard.path("end").asInt();
    }
    if (sameCourse) {
      recovery = Recovery.NONE;
      for (int hash = 0; hash < Topology.HASHES; ) {
        JsonNode shard = release(cluster, hash, true);
        recovery = recovery.and(Recovery.of(shard));
        hash = shard.path("end").asInt();
      }
    }
    return recovery.addTo(JsonNodeFactory.instance.objectNode().put("released", released));
  }

  private JsonNode release(Transport cluster, int hash, boolean withWord) {
    HttpCall call =
        HttpCall.of("POST", "v1", "admin", "release-calls", Integer.toString(hash))
            .query("same-course", withWord ? "true" : "")
            .query("despite-changes", withWord && despiteChanges ? "true" : "");
    return cluster.send(call).join();
  }

  @Override
  protected void show(JsonNode answer, Screen screen) {
    if (answer.path("released").asInt() == 0 && !sameCourse) {
      screen.line("No shard was holding its calls.");
    }
    Recovery.of(answer).show(screen);
  }
}
