package dev.skald.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.TopicPartition;

/**
 * What a sink keeps in the cluster, since Connect gives a sink nowhere to keep anything. The notes'
 * names are stored, so their form must never change.
 */
record SinkNotes(Transport transport, String sink) {
  /** One note, which holds a short text. */
  record Note(Transport transport, String name) {
    /**
     * Its text. An empty note first takes {@code initial}, unless the cluster may have lost notes.
     * It then takes a text that equals no other.
     */
    String read(String initial) throws ExecutionException, InterruptedException {
      HttpCall call = HttpCall.of("PUT", "v1", "admin", "sinks", name).query("history", initial);
      return transport.send(call).get().required("history").asString();
    }

    /** As {@link #write}, but it only reads if the note has that text. */
    void keep(String text) throws ExecutionException, InterruptedException {
      if (!read(text).equals(text)) {
        write(text);
      }
    }

    void write(String text) throws ExecutionException, InterruptedException {
      HttpCall call = HttpCall.of("POST", "v1", "admin", "sinks", name, "reset");
      transport.send(call.query("history", text)).get();
    }
  }

  /** The history in which the sink began with no offsets. */
  Note history() {
    return new Note(transport, sink);
  }

  /** The digest of the settings that decide what a record becomes. */
  Note settings() {
    return about("settings");
  }

  /** The same without its handlers. */
  Note destination() {
    return about("destination");
  }

  /** The name of the list in which shards mark what they have applied under those settings. */
  Note appliedList() {
    return about("applied list");
  }

  /** Whether a change of its settings has ever been tried, so that shards may have fences. */
  Note fenced() {
    return about("change");
  }

  /** The stamp of the changes that have been granted. */
  Note changes() {
    return about("changes");
  }

  /** A later history in which the partition may go on. */
  Note partition(TopicPartition partition) {
    return about("partition " + partition);
  }

  /** A connector's name has no line break, so no two subjects get the same text to hash. */
  private Note about(String subject) {
    return new Note(
        transport, UUID.nameUUIDFromBytes((sink + "\n" + subject).getBytes(UTF_8)).toString());
  }
}
