package dev.skald.kafka;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.util.concurrent.ExecutionException;

/** Tells whether all the nodes can store sinks' histories and names, and starts' refusals. */
final class ClusterFormat {
  private static final int SINKS_FORMAT = 5;

  private final Transport transport;
  private volatile boolean reached;

  ClusterFormat(Transport transport) {
    this.transport = transport;
  }

  boolean knowsSinks() throws ExecutionException, InterruptedException {
    if (!reached) {
      HttpCall builds = HttpCall.of("GET", "v1", "admin", "builds");
      if (transport.send(builds).get().required("format").asInt() >= SINKS_FORMAT) {
        reached = true;
      }
    }
    return reached;
  }
}
