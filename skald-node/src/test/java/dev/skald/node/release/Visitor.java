package dev.skald.node.release;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.json.Json;
import dev.skald.node.Skald;
import dev.skald.node.TestLoops;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import tools.jackson.databind.JsonNode;

/** One node that runs the {@link Museum}, and a client of it. */
final class Visitor implements AutoCloseable {
  /** Each folder has the same work twice: once in its stores, and once only in its log. */
  static final List<String> LAYERS = List.of("stored", "logged");

  final Museum.Till till = new Museum.Till();

  private final HttpClient http = HttpClient.newHttpClient();
  private final Skald node;

  Visitor(NodeConfig config) {
    node = Skald.start(config, Museum.app(till));
  }

  /** Sets up a new cluster of the shape that every folder has. */
  static NodeConfig found(Path dir) {
    ClusterSetup.onLoopback(1, TestLoops.freePorts())
        .shards(2)
        .set("loops", "2")
        .set("memory", "768MiB")
        .write(dir);
    return NodeConfig.load(ClusterSetup.configFile(dir, 0));
  }

  void awaitHealth() throws Exception {
    await(node::healthy);
  }

  /** The test's own time limit ends a wait that is in vain. */
  static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(50);
    }
  }

  JsonNode furnish(String room) throws IOException, InterruptedException {
    return send(
        "POST",
        "objects/room/" + room + "/furnish",
        "{\"label\": \"Rom før øl\"}",
        "Idempotency-Key",
        "once");
  }

  JsonNode start(String visit, String room) throws IOException, InterruptedException {
    return send("PUT", "sagas/visit/" + visit, '"' + room + '"');
  }

  JsonNode signal(String visit, boolean go) throws IOException, InterruptedException {
    return send("POST", "sagas/visit/" + visit + "/signals/go", String.valueOf(go));
  }

  String status(String visit) throws IOException, InterruptedException {
    return get("sagas/visit/" + visit).path("status").asString();
  }

  JsonNode stalled() throws IOException, InterruptedException {
    return get("admin/stalled").path("stalled");
  }

  JsonNode get(String path) throws IOException, InterruptedException {
    return send("GET", path, "");
  }

  JsonNode send(String method, String path, String body, String... header)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(node.uri().resolve("/v1/" + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + node.adminToken());
    if (header.length > 0) {
      request.headers(header);
    }
    HttpResponse<String> response =
        http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as("%s: %s", path, response.body()).isIn(200, 202);
    return Json.mapper().readTree(response.body());
  }

  @Override
  public void close() {
    http.close();
    node.close();
  }
}
