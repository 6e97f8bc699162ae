package dev.skald.kafka;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.util.concurrent.ExecutionException;
import tools.jackson.databind.JsonNode;

/** Tells whether the cluster is changing its build, so that an invalid record may soon be valid. */
record UpgradeWatch(Transport transport) {
  boolean underWay() throws ExecutionException, InterruptedException {
    return underWay(builds());
  }

  /** The format that every node reads. */
  int format() throws ExecutionException, InterruptedException {
    return builds().required("format").asInt();
  }

  private JsonNode builds() throws ExecutionException, InterruptedException {
    return transport.send(HttpCall.of("GET", "v1", "admin", "builds")).get();
  }

  static boolean underWay(JsonNode builds) {
    return builds.hasNonNull("next")
        || builds.required("nodes").findValuesAsString("build").stream().distinct().count() != 1;
  }
}
