package dev.skald.kafka;

/** A record on its way through a lane. */
record Delivery(Backlog.Entry entry, Message message) {
  /** About what it adds to a batch, where it has two idempotency keys that name its topic. */
  int size() {
    int names = message.key().length() + 2 * entry.record.originalTopic().length();
    return message.body().length + names + 200;
  }
}
