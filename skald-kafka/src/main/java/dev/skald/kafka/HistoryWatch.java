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
 * Ties a task to the history in which it started. Another may lack records that the task has sent,
 * and later records must not overtake those.
 */
final class HistoryWatch {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryWatch.class);
  private static final long ASK_EVERY_MILLIS = 2000;

  private final Transport transport;
  private final SinkNotes notes;
  private volatile @Nullable String own;
  private volatile @Nullable String other;

  HistoryWatch(Transport transport, SinkNotes notes) {
    this.transport = transport;
    this.notes = notes;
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

  static @Nullable String present(Transport transport)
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
    own = first;
    if (other == null && !history.equals(first)) {
      notes.history().read(first);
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
                  + " lost records whose offsets are committed. Restart the task, which then says how far to rewind it")
              .formatted(own, other));
    }
  }
}
