package dev.skald.marketplace.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Three nodes on this machine, run with the {@code skald} command as an operator would. */
record LocalCluster(String skaldCommand, Path dir) {
  /** Runs a command on this cluster, and gives what it printed. */
  String skald(String... arguments) throws IOException, InterruptedException {
    System.out.println("  $ skald " + String.join(" ", arguments));
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(skaldCommand);
    command.add("--dir=" + dir);
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(command + " failed: " + output);
    }
    return output;
  }

  List<URI> nodes() {
    return description()
        .path("nodes")
        .valueStream()
        .map(node -> URI.create(node.path("http").asString()))
        .toList();
  }

  String adminToken() {
    return description().path("adminToken").asString();
  }

  /** Ends a node as {@code kill -9} does. */
  void kill(String node) throws IOException {
    long pid = Long.parseLong(Files.readString(dir.resolve("run/" + node + ".pid")).strip());
    ProcessHandle.of(pid).orElseThrow().destroyForcibly();
  }

  /** Every node's Prometheus metrics. */
  String metrics() throws IOException, InterruptedException {
    StringBuilder all = new StringBuilder();
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (URI node : nodes()) {
        var request =
            HttpRequest.newBuilder(node.resolve("/metrics"))
                .header("Authorization", "Bearer " + adminToken());
        all.append(http.send(request.build(), BodyHandlers.ofString()).body());
      }
    }
    return all.toString();
  }

  private JsonNode description() {
    return JsonMapper.shared().readTree(dir.resolve("cluster.json"));
  }
}
