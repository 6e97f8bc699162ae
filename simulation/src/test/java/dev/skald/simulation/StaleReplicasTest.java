package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.directory.Order;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Tape;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.storage.SimStorage;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Wallet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replicas that know less than the shard has acknowledged. */
class StaleReplicasTest {
  @Test
  void anEmptyDiskAndACutOffNodeDoNotServeTheShorterHistory() {
    Stage.play(1, stage -> assertWholeAgain(stage, loseTheOnlyCopy(stage, true)));
  }

  @Test
  void anOldDiskAndACutOffNodeDoNotServeTheShorterHistory() {
    Stage.play(1, stage -> assertWholeAgain(stage, loseTheOnlyCopy(stage, false)));
  }

  @Test
  void aNodeStaysGivenUpInAGroupThatAnEmptyDiskHearsOfLater() {
    Stage.play(
        new Layout(4, 1, 1, new Settings(Stage.RETENTION, 4 << 10, 8)),
        stage -> {
          stage.append("t", 1, 3);
          Node lost = stage.cluster.node(3);
          Node emptied = stage.cluster.node(2);
          stage.await(
              () -> {
                stage.leader(0).host().carryOut(new Order(0, 0, List.of(0, 2, 3)));
                return stage.cluster.topology().shardOf(0).isOn(3);
              });
          stage.finish();
          lost.crash();
          emptied.crash();
          emptied.disk().wipe();
          Runnable mend = stage.network.isolate(List.of(emptied.index()));
          emptied.start();

          stage.cluster.assumeLost(lost, stage.others(lost));
          stage.time.runFor(1000);
          mend.run();

          stage.await(emptied::saysWhole);
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(3));
        });
  }

  @Test
  void anOperatorCanGiveUpANodeThatWillNeverReturn() {
    Stage.play(
        1,
        stage -> {
          Node a = loseTheOnlyCopy(stage, false);
          stage.cluster.assumeLost(a, stage.others(a));
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(3));
          stage.append("t", 4, 5);
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(5));
        });
  }

  @Test
  void aLeaderThatHasBeenReplacedUnawaresAnswersNoRead() {
    Stage.play(
        1,
        stage -> {
          stage.append("t", 1, 1);
          Node old = stage.leader(0);
          stage.time.runFor(200);
          stage.network.isolate(List.of(old.index()));
          List<Node> others = stage.others(old);
          others.forEach(node -> node.suspect(old.index()));
          stage.await(() -> others.stream().anyMatch(node -> node.host().leading() > 0));
          Request write = stage.client.call("tape", "t", new Tape.Append(2, false, Flaw.NONE, ""));
          assertThat(stage.cluster.ask(others.getFirst(), write).status()).isEqualTo(200);

          assertThat(old.host().leading()).as("the shards that it believes it leads").isOne();
          assertThat(stage.cluster.ask(old, Request.read("tape", "t")).status()).isEqualTo(503);
        });
  }

  /** A and B commit without C. A stops, B forgets, and C returns. Gives A. */
  private static Node loseTheOnlyCopy(Stage stage, boolean empty) {
    stage.append("t", 1, 3);
    stage.time.runFor(500);
    Node a = stage.leader(0);
    Node b = stage.others(a).get(0);
    Node c = stage.others(a).get(1);
    SimStorage.Image earlier = b.disk().copy();
    Runnable reconnect = stage.network.isolate(List.of(c.index()));
    stage.append("t", 4, 6);

    a.crash();
    b.crash();
    if (empty) {
      b.disk().wipe();
    } else {
      b.disk().restore(earlier);
    }
    b.start();
    reconnect.run();
    for (int round = 0; round < 4; round++) {
      for (Node node : List.of(b, c)) {
        assertThat(stage.cluster.ask(node, Request.read("tape", "t")).status()).isIn(429, 503);
        assertThat(node.saysHealthy()).isFalse();
        stage.time.runFor(2000);
      }
    }
    return a;
  }

  private static void assertWholeAgain(Stage stage, Node a) {
    a.start();
    assertThat(stage.marks("t")).isEqualTo(Stage.upTo(6));
    stage.finish();
  }

  @Test
  void aLeaderThatWakesAfterTheBalanceWasSpentAnswersAndSendsNothing() {
    Stage.play(
        1,
        stage -> {
          Checkout cart = stage.cart("tea", "ada", 100);
          stage.time.runFor(500);
          Node old = stage.leader(0);
          old.pause();
          Network.Trap deaf =
              stage.network.trap(frame -> frame.to() == old.index() && frame.from() != old.index());
          stage.start(Checkout.SAGA, "first", cart);
          assertThat(stage.awaitEnd(Checkout.SAGA, "first")).isEqualTo("completed");
          stage.await(stage.client::idle);

          List<Response> answers = new ArrayList<>();
          old.submit(List.of(Request.read("wallet", "ada")), answers::addAll);
          old.submit(
              List.of(Request.start("checkout", "second", Json.write(cart), 0)), answers::addAll);
          stage.time.runFor(1);
          Network.Trap parcels =
              stage.network.trap(
                  frame -> frame.from() == old.index() && frame.kind() == Frames.Kind.PARCEL);
          old.resume();
          stage.await(() -> answers.size() == 2);
          assertThat(answers).extracting(Response::status).containsOnly(503);
          assertThat(parcels.caught()).isEmpty();

          parcels.open();
          deaf.open();
          stage.start(Checkout.SAGA, "second", cart);
          assertThat(stage.awaitEnd(Checkout.SAGA, "second")).isEqualTo("compensated");
          stage.finish();
          assertThat(stage.provider.keys("second")).isEmpty();
          assertThat(stage.client.state("wallet", "ada", Wallet.class))
              .isEqualTo(new Wallet(0, 100));
        });
  }
}
