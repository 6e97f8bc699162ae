package dev.skald.kafka;

import static dev.skald.kafka.Programs.eventually;

import dev.skald.client.ClientOptions;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.model.json.Json;
import dev.skald.testsupport.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Three real nodes that run {@link Tape}, with none of Kafka's jars. */
final class Nodes implements AutoCloseable {
  private static final String CLASS_PATH =
      Programs.classPath(
          entry -> !entry.matches(".*/org/(apache/kafka|scala-lang|glassfish|eclipse/jetty)/.*"));

  final List<String> urls;

  /** It has just the scopes that the manual asks for. */
  final String token;

  private final Programs programs;
  private final Path dir;
  private final Transport admin;

  Nodes(Programs programs) throws Exception {
    this.programs = programs;
    dir = programs.dir.resolve("skald");
    Path tape = Path.of(Tape.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    skald(
        "init",
        "--port",
        Ports.freeRow(),
        "--memory",
        "1GiB",
        "--loops",
        1,
        "--shards",
        3,
        "--main",
        Tape.class.getName(),
        "--classpath",
        tape);
    programs.run(
        "token",
        CLASS_PATH,
        command(
            "token",
            "add",
            "kafka",
            "call:tape/*",
            "start:splice",
            "list:tape",
            "journal:tape",
            "inspect"));
    token =
        Files.readAllLines(programs.dir.resolve("token.log")).stream()
            .filter(line -> line.matches("\\S+"))
            .findFirst()
            .orElseThrow();
    JsonNode description = Json.tree(Files.readAllBytes(dir.resolve("cluster.json")));
    urls = description.path("nodes").findValuesAsString("http");
    admin =
        new Transport(
            ClientOptions.of(
                    urls.stream().map(URI::create).toList(),
                    description.path("adminToken").asString())
                .withTimeout(Duration.ofMinutes(2)));
  }

  private Object[] command(Object... args) {
    List<Object> words = new ArrayList<>(List.of("dev.skald.dist.Launcher"));
    words.addAll(List.of(args));
    words.addAll(List.of("--dir", dir));
    return words.toArray();
  }

  private void skald(Object... args) throws Exception {
    programs.run("skald", CLASS_PATH, command(args));
  }

  /** Starts those that are not running. */
  void up() throws Exception {
    skald("up");
    eventually(
        "steady nodes",
        () ->
            send(HttpCall.of("GET", "v1", "admin", "cluster"))
                .path("nodes")
                .valueStream()
                .allMatch(node -> node.path("steady").asBoolean()));
  }

  void kill(String node) throws IOException {
    long pid = Long.parseLong(Files.readString(dir.resolve("run").resolve(node + ".pid")).strip());
    ProcessHandle process = ProcessHandle.of(pid).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
  }

  void splitFirstShard() throws Exception {
    int before = shards();
    // The directory declines until the shard's leader has reported.
    eventually(
        "leave to split",
        () -> programs.start("skald", CLASS_PATH, command("split", 0)).waitFor() == 0);
    eventually("a split", () -> shards() > before);
  }

  private int shards() {
    return send(HttpCall.of("GET", "v1", "routes")).path("shards").size();
  }

  JsonNode send(HttpCall call) {
    return admin.send(call).join();
  }

  Tape tape(String key) {
    JsonNode state = send(HttpCall.object("GET", "tape", key)).path("state");
    return new Tape(state.path("length").asLong(), state.path("amiss").asLong());
  }

  @Override
  public void close() throws Exception {
    admin.close();
    skald("down");
  }
}
