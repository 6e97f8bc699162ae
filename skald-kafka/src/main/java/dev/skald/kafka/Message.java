package dev.skald.kafka;

/**
 * What a record asks of Skald.
 *
 * @param key the object's key, or the saga's id
 * @param handler empty for a saga
 * @param body exactly one JSON value, so that it can be put in a batch as it is
 */
record Message(String key, String handler, byte[] body) {}
