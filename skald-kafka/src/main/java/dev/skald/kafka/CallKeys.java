package dev.skald.kafka;

import static java.util.stream.Collectors.joining;

import dev.skald.model.catalog.Address;
import dev.skald.model.wire.RecordKey;
import java.util.List;

/**
 * Makes the keys of format 5, by which a node knows a sink's record under any handler. {@link
 * RecordKey} gives their form.
 */
final class CallKeys {
  private static final int HASH_DIGITS = 8;

  private final String sink;

  /** The hashes of the sink's handlers, if it has several. */
  private final String listed;

  CallKeys(SinkConfig config) {
    String former = String.join(",", config.getList(SinkConfig.FORMER_HANDLERS));
    sink = ":" + config.nameHash() + ":" + former + ":";
    List<String> handlers = config.getList(SinkConfig.HANDLER);
    listed =
        handlers.size() == 1 ? "" : handlers.stream().map(RecordKey::hashOf).collect(joining());
  }

  String of(Delivery delivery) {
    return of(delivery, delivery.flaw() == null ? "call" : "refuse");
  }

  /** For a later call's {@code after}, so that it does not pass a refusal either. */
  String onceApplied(Delivery delivery) {
    return of(delivery, "done");
  }

  private String of(Delivery delivery, String mode) {
    String key = delivery.idempotencyKey() + sink + mode;
    int room = (Address.MAX_KEY_BYTES - key.length() - 1) / HASH_DIGITS * HASH_DIGITS;
    int digits = Math.min(room, listed.length());
    return digits > 0 ? key + ":" + listed.substring(0, digits) : key;
  }
}
