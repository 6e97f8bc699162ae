package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Every shard serves again within 2 s of virtual time, whichever way a node fails. */
class FailoverTest {
  private static final int SHARDS = 6;

  @Test
  void afterAKill() {
    Stage.play(SHARDS, stage -> assertServesAgain(stage, Node::losePower));
  }

  @Test
  void afterAPause() {
    Stage.play(SHARDS, stage -> assertServesAgain(stage, Node::pause));
  }

  @Test
  void afterACut() {
    Stage.play(
        SHARDS,
        stage -> assertServesAgain(stage, node -> stage.network.isolate(List.of(node.index()))));
  }

  @Test
  void afterANodeGoesDeaf() {
    Stage.play(
        SHARDS,
        stage -> assertServesAgain(stage, node -> stage.network.cut(List.of(1, 2), List.of(0))));
  }

  @Test
  void afterANodeGoesMute() {
    Stage.play(
        SHARDS,
        stage -> assertServesAgain(stage, node -> stage.network.cut(List.of(0), List.of(1, 2))));
  }

  @Test
  void aNodeThatIsCutOffLetsItsWaitingClientsGoOnLoopsWithoutAReplicaToo() {
    Stage.play(
        1,
        stage -> {
          byte[] cart = Json.write(stage.cart("tea", "ada", 100));
          List<Response> answers = new ArrayList<>();
          Node node = stage.others(stage.leader(0)).getFirst();

          stage.network.isolate(List.of(node.index()));
          for (int i = 0; i < 20; i++) {
            node.submit(List.of(Request.start("checkout", "c" + i, cart, 30_000)), answers::addAll);
          }
          stage.time.runFor(5000);

          assertThat(answers).hasSize(20).allMatch(answer -> answer.status() == 503);
        });
  }

  /** Each checkout needs several shards, and the channels between them. */
  private static void assertServesAgain(Stage stage, Consumer<Node> fault) {
    List<Request> checkouts = new ArrayList<>();
    for (int shard = 0; shard < SHARDS; shard++) {
      Object cart =
          stage.cart(
              stage.keyOn((shard + 1) % SHARDS, "stock"),
              stage.keyOn((shard + 2) % SHARDS, "wallet"),
              100);
      checkouts.add(
          Request.start("checkout", stage.keyOn(shard, "checkout"), Json.write(cart), 10_000));
    }
    List<Response> answers = new ArrayList<>();

    fault.accept(stage.cluster.node(0));
    stage.cluster.node(1).submit(checkouts, answers::addAll);
    stage.time.runFor(2000);

    assertThat(answers)
        .hasSize(SHARDS)
        .allMatch(answer -> new String(answer.body(), UTF_8).contains("completed"));
  }
}
