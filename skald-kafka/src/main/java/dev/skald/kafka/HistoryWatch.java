package dev.skald.kafka;

import static java.util.Objects.requireNonNullElse;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Ties a sink to the history in which it began, or in which its offsets were last set. Another may
 * lack records whose offsets have been committed, and later records must not overtake those.
 */
final class HistoryWatch {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryWatch.class);
  private static final long ASK_EVERY_MILLIS = 2000;

  private final Transport transport;
  private final ClusterFormat format;
  private final String sink;
  private boolean stored;
  private volatile @Nullable String own;
  private volatile @Nullable String other;

  HistoryWatch(Transport transport, ClusterFormat format, String sink) {
    this.transport = transport;
    this.format = format;
    this.sink = sink;
  }

  /** Lets the sink go on in the present history, since an operator is setting its offsets. */
  static void reset(SinkConfig config) {
    try (Transport transport = new Transport(config.options())) {
      if (new ClusterFormat(transport).knowsSinks()) {
        HttpCall reset = HttpCall.of("POST", "v1", "admin", "sinks", config.name, "reset");
        transport.send(reset.query("history", requireNonNullElse(present(transport), ""))).get();
      }
    } catch (ExecutionException failure) {
      // The cluster may be gone, and about to be restored. If it is not, its tasks will object.
      LOG.warn("Could not tell Skald that the sink's offsets are being set", failure);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ConnectException(e);
    }
  }

  /** The task's history, as a batch names it. */
  String own() throws ExecutionException, InterruptedException {
    String known;
    while ((known = own) == null) {
      if (!ask()) {
        Thread.sleep(100);
      }
    }
    return known;
  }

  /** Asks a node, and returns whether the cluster is known to be in the task's history. */
  boolean ask() throws ExecutionException, InterruptedException {
    String history = present(transport);
    return history != null && note(history);
  }

  private static @Nullable String present(Transport transport)
      throws ExecutionException, InterruptedException {
    JsonNode node = transport.send(HttpCall.of("GET", "v1", "admin", "node")).get();
    // A node that has not heard from its cluster, as on an empty disk, may not know the history.
    boolean informed = node.path("keys").path("retentionMillis").asLong(0) > 0;
    return informed
        ? node.required("cluster").asString() + "/" + node.required("history").asString()
        : null;
  }

  /** Another history is told of the sink's own too, since it may have lost the note. */
  private synchronized boolean note(String history)
      throws ExecutionException, InterruptedException {
    String first = requireNonNullElse(own, history);
    if (other == null && (!stored || !history.equals(first)) && format.knowsSinks()) {
      HttpCall call = HttpCall.of("PUT", "v1", "admin", "sinks", sink).query("history", first);
      String noted = transport.send(call).get().required("history").asString();
      first = history.equals(first) ? noted : first;
      stored = true;
    }
    own = first;
    if (!history.equals(first)) {
      other = history;
    }
    return other == null;
  }

  /** Runs until it is interrupted, so that an idle task fails too. */
  void run() {
    try {
      while (true) {
        try {
          ask();
        } catch (ExecutionException failure) {
          LOG.debug("Could not learn the cluster's history", failure);
        }
        Thread.sleep(ASK_EVERY_MILLIS);
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  void failIfChanged() {
    if (other != null) {
      throw new ConnectException(
          ("Skald's history has changed from %s to %s, by a restore or by assume-lost, so it may have"
                  + " lost records whose offsets are committed. While Skald is up, stop the connector,"
                  + " set its offsets to before the loss through Connect, and resume it. If it is"
                  + " a new connector, delete its offsets instead")
              .formatted(own, other));
    }
  }
}
