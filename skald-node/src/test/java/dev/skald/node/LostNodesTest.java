package dev.skald.node;

import static dev.skald.node.TestLoops.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class LostNodesTest {
  private final HttpClient client = HttpClient.newHttpClient();
  private final List<Skald> nodes = new ArrayList<>();

  @AfterEach
  void stop() {
    client.close();
    nodes.parallelStream().forEach(Skald::close);
  }

  @Test
  void aNodeThatOnlyAnotherNodeHearsIsNotAssumedLost(@TempDir Path dir) throws Exception {
    int base = TestLoops.freePorts();
    ClusterSetup.onLoopback(3, base).shards(3).set("loops", "1").set("memory", "768MiB").write(dir);
    // The first and the last dial each other at a port where nobody listens.
    misdial(ClusterSetup.configFile(dir, 0), base + 31, base + 2);
    misdial(ClusterSetup.configFile(dir, 2), base + 11, base + 2);
    for (int i = 0; i < 3; i++) {
      start(dir, i);
    }
    eventually(
        () ->
            assertThat(send(nodes.get(1), "GET", "/v1/admin/cluster").body())
                .doesNotContain("\"reachable\":false"));

    HttpResponse<String> answer = send(nodes.getFirst(), "POST", "/v1/admin/assume-lost/n3");

    assertThat(answer.body()).contains("n3 still answers n2");
    assertThat(answer.statusCode()).isEqualTo(409);
  }

  @Test
  void aNodeThatReturnsSetsItsDataAsideAndRejoinsInTheSameProcess(@TempDir Path dir)
      throws Exception {
    ClusterSetup.onLoopback(3, TestLoops.freePorts())
        .shards(1)
        .set("loops", "1")
        .set("memory", "768MiB")
        .write(dir);
    Skald first = start(dir, 0);
    HttpResponse<String> alone = send(first, "POST", "/v1/admin/assume-lost/n3");
    assertThat(alone.body()).contains("must answer, and these do not: n2");
    assertThat(alone.statusCode()).isEqualTo(409);

    Skald second = start(dir, 1);
    eventually(
        () ->
            assertThat(send(second, "POST", "/v1/admin/assume-lost/n3").body())
                .contains("\"told\":[\"n1\",\"n2\"]"));
    eventually(() -> assertThat(first.healthy()).isTrue());
    Skald returned = start(dir, 2);

    eventually(() -> assertThat(returned.healthy()).isTrue());
    assertThat(dir.resolve("n3/data/set-aside-1/log")).isNotEmptyDirectory();
    assertThat(send(returned, "GET", "/v1/admin/node").body()).contains("(gave up n3");
    assertThat(dir.resolve("n1/data/set-aside-1")).doesNotExist();
  }

  @Test
  void everyOtherNodeMustAnswerOrBeNamedAsLost(@TempDir Path dir) throws Exception {
    ClusterSetup.onLoopback(5, TestLoops.freePorts())
        .shards(5)
        .copies(5)
        .set("loops", "1")
        .set("memory", "768MiB")
        .write(dir);
    Skald first = start(dir, 0);
    start(dir, 1);
    assertThat(send(first, "POST", "/v1/admin/assume-lost/n3,n4,n9").statusCode()).isEqualTo(404);
    eventually(
        () ->
            assertThat(send(first, "POST", "/v1/admin/assume-lost/n3,n4,n5").body())
                .contains("At least half"));

    start(dir, 2);
    eventually(
        () ->
            assertThat(send(first, "POST", "/v1/admin/assume-lost/n4").body())
                .contains("must answer, and these do not: n5."));
    assertThat(send(first, "GET", "/v1/admin/node").body()).doesNotContain("gave up");

    eventually(
        () ->
            assertThat(send(first, "POST", "/v1/admin/assume-lost/n4,n5").body())
                .contains("\"told\":[\"n1\",\"n2\",\"n3\"]"));
    assertThat(send(first, "GET", "/v1/admin/node").body()).contains("(gave up n4, then n5");
  }

  @Test
  void aShardsMajorityIsNotGivenUpUntilEmptyNodesMakeItUp(@TempDir Path dir) throws Exception {
    ClusterSetup.onLoopback(6, TestLoops.freePorts())
        .shards(2)
        .set("shardsPerNode", "0")
        .set("loops", "1")
        .set("memory", "768MiB")
        .write(dir);
    NodeConfig config = NodeConfig.load(ClusterSetup.configFile(dir, 0));
    List<Integer> lost = config.topology().shards().getLast().nodes().subList(1, 3);
    IntStream.range(0, 6).filter(node -> !lost.contains(node)).forEach(node -> start(dir, node));
    String empty = "n" + (lost.getFirst() + 1);
    String other = "n" + (lost.getLast() + 1);
    Skald first = nodes.getFirst();

    eventually(
        () ->
            assertThat(send(first, "POST", "/v1/admin/assume-lost/" + empty + "," + other).body())
                .contains("First start " + empty + " again", "name only " + other));
    assertThat(send(first, "GET", "/v1/admin/node").body()).doesNotContain("gave up");

    start(dir, lost.getFirst());
    eventually(
        () ->
            assertThat(send(first, "POST", "/v1/admin/assume-lost/" + other).body())
                .contains("\"told\""));
    eventually(() -> assertThat(nodes).allMatch(Skald::healthy));
  }

  private Skald start(Path dir, int node) {
    App app = App.named("counting").object("counter", new SkaldTest.Counter(0));
    nodes.add(Skald.start(NodeConfig.load(ClusterSetup.configFile(dir, node)), app));
    return nodes.getLast();
  }

  private static void misdial(Path config, int port, int wrong) throws Exception {
    String line = "peer = \"127.0.0.1:%d\"";
    Files.writeString(
        config, Files.readString(config).replace(line.formatted(port), line.formatted(wrong)));
  }

  private HttpResponse<String> send(Skald node, String method, String path) throws Exception {
    return client.send(
        HttpRequest.newBuilder(node.uri().resolve(path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header("Authorization", "Bearer " + node.adminToken())
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
