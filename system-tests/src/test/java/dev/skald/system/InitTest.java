package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.skald.model.json.Json;
import dev.skald.node.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What {@code skald init} writes and refuses. No node runs here. */
class InitTest {
  @TempDir Path temp;

  @Test
  void nodeSizesTheJvmFromTheFileAsItIsNow() throws IOException {
    Path dir = temp.resolve("a b");
    Cli.succeed("init", "--dir", dir, "--nodes", 1, "--memory", "1GiB");
    Path file = dir.resolve("n1/node.toml");
    Files.writeString(file, Files.readString(file).replace("1GiB", "2GiB"));
    assertThat(Cli.succeed("node", file).out().split("\0", -1))
        .contains("-Xmx1120m", "-Dskald.requireDeclarations=true")
        .endsWith("dev.skald.tidewell.Main", file.toString(), "");
    Cli wrong = Cli.run("node", "--main", "com.example.Absent", file);
    assertThat(wrong.out()).isEmpty();
    assertThat(wrong.err()).contains("com.example.Absent was not found");
  }

  @Test
  void itDescribesTheCluster() throws IOException {
    Path dir = temp.toRealPath().resolve("c");
    Cli run =
        Cli.succeed(
            "init",
            "--dir",
            dir,
            "--port",
            20_000,
            "--provider",
            "http://127.0.0.1:19999",
            "--shards",
            6,
            "--memory",
            "1GiB",
            "--retention",
            "10m",
            "--app",
            "greeting=\"hi\"\n");
    JsonNode cluster = Json.tree(Files.readAllBytes(dir.resolve("cluster.json")));
    JsonNode last = cluster.path("nodes").path(2);
    assertThat(cluster.path("provider").isNull()).isTrue();
    assertThat(last.path("http").asString()).isEqualTo("http://127.0.0.1:20030");
    assertThat(last.path("command").toString()).contains("\"-Xmx448m\"");
    assertThat(Path.of(last.path("dataDir").asString())).isDirectory().startsWith(dir);

    NodeConfig config = NodeConfig.load(Path.of(last.path("config").asString()));
    assertThat(config.shards()).isEqualTo(6);
    assertThat(config.retention()).hasMinutes(10);
    assertThat(config.app("greeting")).isEqualTo("\"hi\"\n");

    assertThat(run.out()).doesNotContain(cluster.path("token").asString());
    assertThat(cluster.path("adminToken").asString())
        .isNotEmpty()
        .isNotEqualTo(cluster.path("token").asString());
    assertThat(Files.getPosixFilePermissions(dir.resolve("cluster.json")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));

    assertThat(Cli.run("init", "--dir", dir).err()).contains("already holds a cluster");
    assertThat(Cli.run("up", "--dir", dir, "--nodes", 5).err()).contains("--nodes 3, not 5");
  }

  @Test
  void nodesOnSeparateMachinesUseHttpsAndAreNotStartedHere() throws IOException {
    Cli.succeed(
        "init", "--dir", temp, "--hosts", "a.test,b.test,c.test", "--provider", "https://pay.test");
    assertThat(Files.readString(temp.resolve("cluster.json"))).contains("https://b.test:9020");
    assertThat(Cli.run("up", "--dir", temp).err()).contains("their own machines");
  }

  @ParameterizedTest
  @ValueSource(strings = {"status", "add-node", "remove-node n1", "restart --timeout 1 -- true"})
  void theAdminTokenLeavesLoopbackInTheClearOnlyWhenAsked(String command) throws IOException {
    AtomicInteger requests = new AtomicInteger();
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          requests.incrementAndGet();
          exchange.sendResponseHeaders(403, -1);
          exchange.close();
        });
    node.start();
    try {
      Cli.succeed("init", "--dir", temp, "--nodes", 1);
      // This address is no loopback one, but leads to the server above.
      String url = "http://0.0.0.0:" + node.getAddress().getPort();
      Path file = temp.resolve("cluster.json");
      Files.writeString(file, Files.readString(file).replace("http://127.0.0.1:9010", url));
      assertThat(file).content().contains(url);
      List<Object> words = new ArrayList<>(List.of((Object[]) command.split(" ")));
      words.addAll(1, List.of("--dir", temp));

      assertThat(Cli.run(words.toArray()).err()).contains("--plain-http");
      assertThat(requests).hasValue(0);

      words.add(1, "--plain-http");
      Cli.run(words.toArray());
      assertThat(requests).hasPositiveValue();
    } finally {
      node.stop(0);
    }
  }

  @Test
  void anEditedClusterFileIsReadOrExplained() throws IOException {
    Cli.succeed("init", "--dir", temp, "--nodes", 1);
    Path file = temp.resolve("cluster.json");
    String clean = Files.readString(file);
    Files.writeString(file, "\uFEFF" + clean.replace("\n", "\r\n"));
    assertThat(Cli.succeed("down", "--dir", temp).out()).contains("Nothing");
    Files.writeString(file, clean.replace("\"token\"", "\"Token\""));
    assertThat(Cli.run("down", "--dir", temp).err())
        .contains("cluster.json", "\"Token\" is unknown");
    Files.writeString(file, clean.replace("\"version\" : 1", "\"version\" : 2"));
    assertThat(Cli.run("down", "--dir", temp).err()).contains("reads only");
  }

  @ParameterizedTest
  @CsvSource({
    "--nodes 2, at least three",
    "--nodes 0, at least three",
    "--nodes many, --nodes",
    "--port 65530, port",
    "--port 0, port",
    "--provider pay.test, --provider must be a URL",
    "--memory lots, memory",
    "--retention -1h, retention",
    "--shards 0, shards",
    "--set colour=red, colour",
    "--main no.Such, no.Such was not found",
    "--main a.B --classpath missing.jar, missing.jar",
    "--hosts a.test, needs --provider"
  })
  void aMistakeIsExplainedAndLeavesNoFiles(String options, String message) {
    Cli run =
        Cli.run(
            Stream.concat(Stream.of("init", "--dir", temp), Stream.of(options.split(" ")))
                .toArray());
    assertThat(run.exit()).isNotZero();
    assertThat(run.err()).startsWith("skald: ").contains(message).doesNotContain("\tat ");
    assertThat(temp).isEmptyDirectory();
  }
}
