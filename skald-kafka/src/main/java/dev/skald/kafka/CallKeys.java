package dev.skald.kafka;

import static java.util.stream.Collectors.joining;

import dev.skald.model.catalog.Address;
import dev.skald.model.wire.RecordKey;
import java.util.List;
import java.util.function.Supplier;

/**
 * Makes the keys of format 5, by which a node knows a sink's record under any handler. {@link
 * RecordKey} gives their form.
 */
final class CallKeys {
  private static final int HASH_DIGITS = 8;

  private final String nameHash;
  private final String sink;
  private final Supplier<String> stamp;

  /** The hashes of the sink's handlers, if it has several. */
  private final String listed;

  CallKeys(SinkConfig config, Supplier<String> stamp) {
    this.stamp = stamp;
    nameHash = config.nameHash();
    String former = String.join(",", config.getList(SinkConfig.FORMER_HANDLERS));
    sink = ":" + nameHash + ":" + former + ":";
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

  /** A start's key of format 7, which names the sink for its fence. */
  String ofStart(Delivery delivery) {
    return delivery.idempotencyKey() + nameHash + stampPart();
  }

  private String stampPart() {
    String text = stamp.get();
    return text.isEmpty() ? "" : "@" + text;
  }

  private String of(Delivery delivery, String mode) {
    String last = stampPart();
    String key = delivery.idempotencyKey() + sink + mode;
    int room =
        (Address.MAX_KEY_BYTES - key.length() - last.length() - 1) / HASH_DIGITS * HASH_DIGITS;
    int digits = Math.min(room, listed.length());
    return digits > 0 ? key + ":" + listed.substring(0, digits) + last : key + last;
  }
}
