package dev.skald.kafka;

import static dev.skald.kafka.Programs.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.json.Json;
import dev.skald.testsupport.Ports;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** A real worker of a distributed Kafka Connect cluster, with the built plugin installed. */
final class Worker {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final Programs programs;
  private final String name;
  private final String url = "http://127.0.0.1:" + Ports.freeRow();
  private final Path settings;
  private Process process;

  Worker(Programs programs, Broker broker, String name) throws IOException {
    this.programs = programs;
    this.name = name;
    settings =
        Files.writeString(
            programs.dir.resolve(name + ".properties"),
            """
            bootstrap.servers=%s
            listeners=%s
            plugin.path=%s
            plugin.discovery=service_load
            group.id=workers
            key.converter=org.apache.kafka.connect.storage.StringConverter
            value.converter=org.apache.kafka.connect.storage.StringConverter
            exactly.once.source.support=%s
            config.storage.topic=configs
            config.storage.replication.factor=1
            offset.storage.topic=offsets
            offset.storage.replication.factor=1
            offset.storage.partitions=1
            status.storage.topic=statuses
            status.storage.replication.factor=1
            status.storage.partitions=1
            offset.flush.interval.ms=1000
            scheduled.rebalance.max.delay.ms=0
            session.timeout.ms=6000
            heartbeat.interval.ms=500
            consumer.session.timeout.ms=6000
            consumer.heartbeat.interval.ms=500
            """
                .formatted(
                    broker.address,
                    url,
                    System.getProperty("plugin.path"),
                    System.getProperty("transactions", "enabled")));
    start();
  }

  void start() throws IOException {
    process =
        programs.start(
            name, Broker.CLASS_PATH, "org.apache.kafka.connect.cli.ConnectDistributed", settings);
  }

  void awaitReady() throws Exception {
    eventually(name, () -> ask("GET", "/health", "").statusCode() == 200);
  }

  void kill() {
    process.destroyForcibly().onExit().join();
  }

  void signal(String signal) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                .start()
                .waitFor())
        .isZero();
  }

  void configure(String connector, Map<String, String> config) throws Exception {
    insist("PUT", "/connectors/" + connector + "/config", new String(Json.write(config), UTF_8));
  }

  void stop(String connector) throws Exception {
    insist("PUT", "/connectors/" + connector + "/stop", "");
  }

  /** Repeats a request while the workers start or rebalance. */
  void insist(String method, String path, String body) throws Exception {
    eventually(
        method + " " + path,
        () -> {
          HttpResponse<String> answer = ask(method, path, body);
          assertThat(answer.statusCode()).as("%s", answer.body()).isNotEqualTo(400);
          return answer.statusCode() / 100 == 2;
        });
  }

  /** The stack traces of the connector's failed tasks. */
  String failures(String connector) throws Exception {
    return String.join(
        "\n", get("/connectors/" + connector + "/status").findValuesAsString("trace"));
  }

  void awaitSavedPlace(String source) throws Exception {
    eventually(
        "the place of " + source,
        () -> {
          assertThat(failures(source)).isEmpty();
          return !get("/connectors/" + source + "/offsets").path("offsets").isEmpty();
        });
  }

  private JsonNode get(String path) throws Exception {
    return Json.tree(ask("GET", path, "").body().getBytes(UTF_8));
  }

  private HttpResponse<String> ask(String method, String path, String body) throws Exception {
    return HTTP.send(
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Content-Type", "application/json")
            .timeout(Duration.ofSeconds(30))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
