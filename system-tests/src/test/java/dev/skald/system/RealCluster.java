package dev.skald.system;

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
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/** Node processes that {@code skald up} started, and plain HTTP to them. */
final class RealCluster implements AutoCloseable {
  /** A status, its media type and its JSON. */
  record Answer(int status, String contentType, JsonNode body) {
    String sagaStatus() {
      return body.path("status").asString();
    }
  }

  private final Path dir;
  private final JsonNode description;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private int turn;

  /** For a folder that {@code init} or {@code up} has written. */
  RealCluster(Path dir) throws IOException {
    this.dir = dir;
    description = Json.tree(Files.readAllBytes(dir.resolve("cluster.json")));
  }

  /** Small nodes, three unless {@code options} say otherwise. */
  static RealCluster up(Path dir, Object... options) throws IOException {
    List<Object> args = new ArrayList<>(List.of("up", "--dir", dir, "--port", freePorts()));
    args.addAll(List.of("--memory", "768MiB", "--loops", 1));
    args.addAll(List.of(options));
    Cli run = Cli.run(args.toArray());
    if (run.exit() != 0) {
      Cli.run("down", "--dir", dir);
    }
    assertThat(run.exit()).as(run.err()).isZero();
    return new RealCluster(dir);
  }

  static int freePorts() {
    return Ports.freeRow();
  }

  /** Reads JSON written with single quotes. */
  static JsonNode json(String text) {
    return Json.tree(text.replace('\'', '"').getBytes(UTF_8));
  }

  Path dir() {
    return dir;
  }

  JsonNode description() {
    return description;
  }

  ProcessHandle process(String node) throws IOException {
    String pid = Files.readString(dir.resolve("run").resolve(node + ".pid")).strip();
    return ProcessHandle.of(Long.parseLong(pid)).orElseThrow();
  }

  void kill(String node) throws IOException {
    ProcessHandle process = process(node);
    process.destroyForcibly();
    process.onExit().join();
  }

  /** Sends once, to each node in turn, with the clients' token. The body has single quotes. */
  Answer send(String method, String path, String body, String... headers) throws Exception {
    return send(request(method, path, body, headers).header("Authorization", bearer()));
  }

  Answer readAsAdmin(String path) throws Exception {
    String token = description.path("adminToken").asString();
    return send(request("GET", path, "", "Authorization", "Bearer " + token));
  }

  /** Waits until the archive holds all that was committed by that time. */
  void awaitRestorable(Instant time) throws Exception {
    while (readAsAdmin("/v1/admin/node").body().path("restorable").asLong(0)
        <= time.toEpochMilli()) {
      Thread.sleep(200);
    }
  }

  /** Repeats while the outcome is unknown, as the contract tells clients to. */
  Answer insist(String method, String path, String body, String... headers) throws Exception {
    while (true) {
      try {
        Answer answer = send(method, path, body, headers);
        if (answer.status != 503 && answer.status != 429) {
          return answer;
        }
      } catch (IOException nodeIsDown) {
        // The next attempt goes to the next node.
      }
      Thread.sleep(50);
    }
  }

  Answer send(HttpRequest.Builder request) throws Exception {
    HttpResponse<byte[]> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    return new Answer(
        response.statusCode(),
        response.headers().firstValue("Content-Type").orElse(""),
        Json.tree(response.body()));
  }

  /** A request to the next node, with no token. */
  HttpRequest.Builder request(String method, String path, String body, String... headers) {
    JsonNode nodes = description.path("nodes");
    String node = nodes.path(turn++ % nodes.size()).path("http").asString();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(node + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    return headers.length == 0 ? request : request.headers(headers);
  }

  /** Calls {@code type/key/handler} under a new idempotency key, and expects 200. */
  void call(String handler, String body) throws Exception {
    String key = UUID.randomUUID().toString();
    Answer answer = insist("POST", "/v1/objects/" + handler, body, "Idempotency-Key", key);
    assertThat(answer.status).as("%s", answer.body).isEqualTo(200);
  }

  /** Starts {@code type/id}, and returns how it ended. */
  String runSaga(String saga, String input) throws Exception {
    Answer answer;
    do {
      answer = insist("PUT", "/v1/sagas/" + saga, input, "Prefer", "wait=10");
    } while (answer.status == 202);
    assertThat(answer.status).as("%s", answer.body).isEqualTo(200);
    return answer.sagaStatus();
  }

  /** The state of {@code type/key}. */
  JsonNode state(String object) throws Exception {
    Answer answer = insist("GET", "/v1/objects/" + object, "");
    assertThat(answer.status).as("%s", answer.body).isEqualTo(200);
    return answer.body.path("state");
  }

  JsonNode providerSummary() throws Exception {
    String provider = description.path("provider").path("http").asString();
    return send(HttpRequest.newBuilder(URI.create(provider + "/admin/summary"))).body;
  }

  private String bearer() {
    return "Bearer " + description.path("token").asString();
  }

  @Override
  public void close() {
    client.shutdownNow();
    Cli.succeed("down", "--dir", dir);
  }
}
