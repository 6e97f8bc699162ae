package dev.skald.kafka;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster, a broker and a worker, which a class's tests share. A failure keeps their logs. */
abstract class Rig {
  private static final int KAFKAS_BATCH_SIZE = 16_384;

  static Programs programs;
  static Nodes nodes;
  static Broker broker;
  static Worker worker;

  @BeforeAll
  static void startAll(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    programs = new Programs(dir);
    broker = new Broker(programs);
    worker = new Worker(programs, broker, "worker1");
    nodes = new Nodes(programs);
    nodes.up();
    worker.awaitReady();
  }

  @AfterAll
  static void stopAll() throws Exception {
    try (Programs unusedPrograms = programs;
        Broker unusedBroker = broker;
        Nodes unusedNodes = nodes) {
      worker = null;
    }
  }

  /** A sink of {@code topic}, whose bad records go to TOPIC-dead. */
  static Map<String, String> sink(String topic, String... more) {
    Map<String, String> config = connector(SkaldSinkConnector.class, more);
    config.put("topics", topic);
    config.put("consumer.override.isolation.level", "read_committed");
    config.put("key.converter", "org.apache.kafka.connect.converters.ByteArrayConverter");
    config.put("value.converter", "org.apache.kafka.connect.converters.ByteArrayConverter");
    config.putIfAbsent("errors.tolerance", "all");
    config.put("errors.deadletterqueue.topic.name", topic + "-dead");
    config.put("errors.deadletterqueue.context.headers.enable", "true");
    return config;
  }

  static Map<String, String> appends(String topic, String... more) {
    Map<String, String> config = sink(topic, more);
    config.put("skald.object", "tape");
    config.putIfAbsent("skald.handler", "append");
    return config;
  }

  static Map<String, String> source(String topic) {
    return connector(
        SkaldSourceConnector.class,
        "skald.object=tape",
        "topic=" + topic,
        "producer.override.batch.size=" + Integer.getInteger("batch.size", KAFKAS_BATCH_SIZE));
  }

  private static Map<String, String> connector(Class<?> type, String... more) {
    Map<String, String> config = new HashMap<>();
    config.put("connector.class", type.getName());
    config.put("skald.urls", String.join(",", nodes.urls));
    config.put("skald.token", nodes.token);
    Stream.of(more).map(each -> each.split("=", 2)).forEach(each -> config.put(each[0], each[1]));
    return config;
  }
}
