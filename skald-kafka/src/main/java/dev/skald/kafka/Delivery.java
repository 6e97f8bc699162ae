package dev.skald.kafka;

/** A record on its way through a lane. */
record Delivery(Backlog.Entry entry, Message message) {}
