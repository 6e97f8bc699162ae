package dev.skald.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.App;
import dev.skald.client.ClientOptions;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.Announcement;
import dev.skald.model.json.Json;
import dev.skald.node.Skald;
import dev.skald.testsupport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One real node in this process, which a class's tests share. */
abstract class EmbeddedNode {
  private static Skald node;
  private static String token;
  private static Transport transport;
  private static int sinks;

  @BeforeAll
  static void startNode(@TempDir Path dir) throws IOException {
    node = Skald.embedded(Tape.app().addToFeed("tape").addToFeed("splice"), dir, Ports.freeRow());
    token = Files.readString(dir.resolve("n1/admin.tokens")).strip();
    transport = new Transport(ClientOptions.of(List.of(node.uri()), token));
  }

  /** Each test has a sink of its own, with no notes or marks. */
  @BeforeEach
  void nameSink() {
    sinks++;
  }

  static ShardLists shards() {
    return new ShardLists(transport, "");
  }

  @AfterAll
  static void stopNode() {
    transport.close();
    node.close();
  }

  static Map<String, String> settings(String... more) {
    Map<String, String> settings = new HashMap<>();
    settings.put("name", "sink" + sinks);
    settings.put("topics", "topic");
    settings.put("skald.urls", node.uri().toString());
    settings.put("skald.token", token);
    settings.put("skald.object", "tape");
    settings.put("skald.handler", "append");
    settings.put("consumer.override.isolation.level", "read_committed");
    settings.put("key.converter", "ByteArrayConverter");
    settings.put("value.converter", "ByteArrayConverter");
    Stream.of(more).map(each -> each.split("=", 2)).forEach(each -> settings.put(each[0], each[1]));
    return settings;
  }

  static void append(String key, long n) {
    transport
        .send(
            HttpCall.object("POST", "tape", key, "append")
                .withBody(Tape.append(n).getBytes(UTF_8))
                .withIdempotencyKey("n" + n))
        .join();
  }

  /** Calls a handler as a sink of 0.4.0 did, whose keys name no connector. */
  static void sendAsOldSink(SinkRecord record, String handler) {
    String key =
        "kafka:topic:0:%d:%d:%s".formatted(record.kafkaOffset(), record.timestamp(), handler);
    transport
        .send(
            HttpCall.object("POST", "tape", (String) record.key(), handler)
                .withBody(((String) record.value()).getBytes(UTF_8))
                .withIdempotencyKey(key))
        .join();
  }

  /** The settings, noted as the sink's last, so that no floor hides how a node takes a replay. */
  static Map<String, String> noted(Map<String, String> settings) {
    SinkConfig config = new SinkConfig(settings);
    try {
      new SinkNotes(transport, config.name).settings().write(config.digest());
    } catch (ExecutionException | InterruptedException e) {
      throw new AssertionError(e);
    }
    return settings;
  }

  static void beginInAnotherHistory(String sink) throws Exception {
    new SinkNotes(transport, sink).history().write("an earlier one");
  }

  static Tape tape(String key) {
    JsonNode state = transport.send(HttpCall.object("GET", "tape", key)).join().path("state");
    return new Tape(state.path("length").asLong(), state.path("amiss").asLong());
  }

  /** Announces a build without the saga, as an upgrade does before it restarts any node. */
  static void beginUpgrade() {
    Catalog next = new Catalog(App.named("tapes").object("tape", new Tape(0, 0)));
    byte[] announcement = Json.write(new Announcement(next.manifest(), false, true));
    transport
        .send(HttpCall.of("PUT", "v1", "admin", "builds", "next").withBody(announcement))
        .join();
  }

  static void endUpgrade() {
    transport.send(HttpCall.of("POST", "v1", "admin", "builds", "withdraw")).join();
  }

  static void splice(String id) {
    transport
        .send(HttpCall.saga("PUT", "splice", id).withBody(Json.write(new Tape.Splice(id, 1))))
        .join();
  }
}
