package dev.skald.kafka;

import dev.skald.model.wire.RecordKey;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * A record on its way through a lane.
 *
 * @param flaw why the record can't be read, in which case the message only stands in for it
 */
record Delivery(Backlog.Entry entry, Message message, @Nullable String flaw) {
  String idempotencyKey() {
    SinkRecord record = entry.record;
    return RecordKey.of(
        record.originalTopic(),
        record.originalKafkaPartition(),
        record.originalKafkaOffset(),
        record.timestamp(),
        message.handler());
  }

  /** About what it adds to a batch, where it has two idempotency keys that name its topic. */
  int size() {
    int names = message.key().length() + 2 * entry.record.originalTopic().length();
    return message.body().length + names + 250;
  }
}
