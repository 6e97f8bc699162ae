package dev.skald.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.UUID;

/**
 * Makes the keys of format 5, by which a node knows a sink's record under any handler. Nodes read
 * them as {@code RecordKey}s and store them, so their form must never change.
 */
final class CallKeys {
  private final String sink;

  CallKeys(SinkConfig config) {
    long hash = UUID.nameUUIDFromBytes(config.name.getBytes(UTF_8)).getLeastSignificantBits();
    String former = String.join(",", config.getList(SinkConfig.FORMER_HANDLERS));
    sink = ":" + HexFormat.of().toHexDigits(hash) + ":" + former + ":";
  }

  String of(Delivery delivery) {
    return delivery.idempotencyKey() + sink + (delivery.flaw() == null ? "call" : "refuse");
  }
}
