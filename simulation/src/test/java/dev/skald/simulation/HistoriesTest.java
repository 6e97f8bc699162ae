package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.History;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Order;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.json.Json;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Relay;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Operator;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.storage.SimStorage;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Stock;
import dev.skald.tidewell.Wallet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was lost with a node that an operator gave up never mixes with what came after. */
class HistoriesTest {
  @Test
  void aNodeThatWasGivenUpIsRebuiltWhenItReturnsAndUndoesNothing() {
    Stage.play(
        1,
        stage -> {
          Node lost = giveUpTheOnlyCopy(stage);
          stage.append("t", 7, 8);

          lost.start();
          stage.world.awaitHealth();

          stage.await(() -> stage.leader(0).equals(lost));
          assertThat(stage.marks("t")).containsExactly(1, 2, 3, 7, 8);
          stage.finish();
        });
  }

  @Test
  void itGivesNoVoteEvenIfItsPeersHaveRestartedSince() {
    Stage.play(
        1,
        stage -> {
          Node lost = giveUpTheOnlyCopy(stage);
          stage.append("t", 7, 8);
          List<Node> others = stage.others(lost);
          others.forEach(Node::losePower);

          lost.start();
          others.getFirst().start();
          stage.time.runFor(10_000);

          assertThat(stage.cluster.leaders()).isEmpty();
          others.getLast().start();
          assertThat(stage.marks("t")).containsExactly(1, 2, 3, 7, 8);
          stage.finish();
        });
  }

  @Test
  void itsDiskFromThenIsSetAsideAgainIfItIsPutBackLater() {
    Stage.play(
        1,
        stage -> {
          Node lost = giveUpTheOnlyCopy(stage);
          SimStorage.Image then = lost.disk().copy();
          lost.start();
          stage.world.awaitHealth();
          stage.append("t", 7, 8);

          lost.crash();
          lost.disk().restore(then);
          lost.start();
          stage.world.awaitHealth();

          assertThat(stage.marks("t")).containsExactly(1, 2, 3, 7, 8);
          stage.finish();
        });
  }

  @Test
  void soIsTheDiskThatAnotherNodeLackedAtTheTime() {
    Stage.play(
        1,
        stage -> {
          Node witness = stage.cluster.node(2);
          List<SimStorage.Image> unmounted = new ArrayList<>();
          stage.append("t", 1, 3);
          lose(
                  stage,
                  () -> {
                    stage.append("t", 4, 6);
                    unmounted.add(witness.disk().copy());
                  })
              .start();
          stage.world.awaitHealth();
          stage.append("t", 7, 8);

          witness.crash();
          witness.disk().restore(unmounted.getFirst());
          witness.start();

          stage.finish();
          assertThat(stage.marks("t")).containsExactly(1, 2, 3, 7, 8);
        });
  }

  @Test
  void aCopyThatWasMadeForAMoveIsMadeAgain() {
    Stage.play(
        new Layout(4, 1, 1, new Settings(Stage.RETENTION, 4 << 10, 8)),
        stage -> {
          Node newcomer = stage.cluster.node(3);
          Order move = new Order(0, 0, List.of(3, 1, 2));
          stage.append("t", 1, 3);
          Node lost =
              lose(
                  stage,
                  () -> {
                    // The move can't end while a member is down, so the newcomer stays a learner.
                    stage.leader(0).host().carryOut(move);
                    stage.append("t", 4, 6);
                  });
          stage.append("t", 7, 8);

          stage.await(
              () -> {
                stage.leader(0).host().carryOut(move);
                return stage.leader(0).equals(newcomer);
              });

          assertThat(stage.marks("t")).containsExactly(1, 2, 3, 7, 8);
          lost.start();
          stage.finish();
        });
  }

  @Test
  void aRequestThatWaitsForALeaderIsNotCarriedIntoTheNextHistory() {
    Stage.play(
        1,
        stage -> {
          List<Node> nodes = stage.cluster.nodes();
          stage.append("t", 1, 3);
          nodes.forEach(Node::crash);
          nodes.get(2).disk().wipe();
          List<Node> left = stage.others(nodes.getFirst());
          left.forEach(Node::start);
          stage.time.runFor(500); // Later than 2 s, it would be refused at once.
          Request call =
              Request.invoke("stock", "s", "restock", Json.write(new Stock.Restock(1)), "k");
          List<Response> answers = new ArrayList<>();
          left.getFirst().submit(List.of(call), answers::addAll);
          stage.time.runFor(10);

          stage.cluster.assumeLost(nodes.getFirst(), left);
          stage.time.runFor(10_000);

          assertThat(answers).extracting(Response::code).containsExactly(ResultCode.UNKNOWN);
          assertThat(stage.client.state("stock", "s", Stock.class).available()).isZero();
        });
  }

  @Test
  void anEmptyDiskHasNothingToSetAside() {
    Stage.play(
        1,
        stage -> {
          Node lost = giveUpTheOnlyCopy(stage);
          lost.disk().wipe();

          lost.start();

          stage.finish();
          assertThat(lost.starts()).isEqualTo(2);
        });
  }

  @Test
  void aNodeThatOnlyMissedTheNewsKeepsItsData() {
    Stage.play(
        new Layout(5, 1, 5, new Settings(Stage.RETENTION, 4 << 10, 8)),
        stage -> {
          Node lost = stage.cluster.node(0);
          Node away = stage.cluster.node(3);
          away.crash();
          stage.time.runFor(5000);
          lost.crash();
          stage.cluster.assumeLost(lost, stage.cluster.nodes().stream().filter(Node::up).toList());
          stage.time.runFor(1000);

          away.start();
          stage.await(() -> historyOf(away).depth() > 0);
          lost.start();
          stage.finish();

          assertThat(away.starts()).isEqualTo(2);
          assertThat(lost.starts()).as("it starts once more, to find its disk empty").isEqualTo(3);
        });
  }

  @Test
  void nodesOfUnrelatedHistoriesIgnoreEachOtherAndKeepWhatTheyHave() {
    Stage.play(
        1,
        stage -> {
          Node lost = giveUpTheOnlyCopy(stage);
          stage.append("t", 7, 8);
          List<Node> others = stage.others(lost);
          Runnable reconnect = stage.network.isolate(List.of(lost.index()));
          lost.start();
          stage.cluster.assumeLost(others.getFirst(), List.of(lost));
          stage.time.runFor(1000);
          var rows = lost.disk().position(0);
          List<Integer> starts = stage.cluster.nodes().stream().map(Node::starts).toList();

          reconnect.run();
          stage.time.runFor(60_000);

          assertThat(stage.cluster.nodes().stream().map(Node::starts)).isEqualTo(starts);
          assertThat(lost.host().unrelatedPeers()).hasSize(2);
          assertThat(others.getFirst().host().unrelatedPeers()).containsExactly(lost.index());
          assertThat(lost.saysHealthy()).isFalse();
          assertThat(lost.disk().position(0)).isGreaterThanOrEqualTo(rows);
          assertThat(stage.cluster.ask(lost, Request.read("tape", "t")).status()).isIn(429, 503);
          assertThat(stage.marks("t")).containsExactly(1, 2, 3, 7, 8);

          lost.crash();
          lost.disk().wipe();
          lost.start();
          stage.finish();
          // A real connection begins with this. The simulated network has no connections.
          others.getFirst().host().worker(0).receive(lost.index(), lost.host().greeting());
          stage.await(() -> others.getFirst().host().unrelatedPeers().isEmpty());
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eventsCrossShardsOnceEachWayAfterOneOfThemHasLostSome(boolean splitFirst) {
    Stage.play(
        new Layout(4, 1, 4, new Settings(Stage.RETENTION, 4 << 10, 8)),
        stage -> {
          // The first shard is on the nodes that fail, and the other keeps a sound replica.
          String here = stage.keyOn(0, "relay");
          String there = stage.keyOn(2, "relay");
          exchange(stage, here, there, 1);
          lose(stage, () -> exchange(stage, here, there, 5));
          String nextHere = stage.keyOn(0, "relay");
          String nextThere = stage.keyOn(2, "relay");
          Node lost = stage.cluster.node(0);
          assertThat(stage.client.state("relay", here, Relay.class).sent()).containsValue(1);
          assertThat(stage.client.state("relay", there, Relay.class).sent()).containsValue(6);
          lost.start();
          stage.world.awaitHealth();
          if (splitFirst) {
            // An order lapses if its shard changes leader, as one does when that node is back.
            Reshaper operator = new Reshaper(stage.cluster);
            ShardSpec receiver = stage.cluster.topology().shards().get(2);
            stage.await(
                () -> {
                  operator.split(receiver);
                  return stage.cluster.topology().shards().size() == 5;
                });
          }

          exchange(stage, nextHere, nextThere, 3);
          stage.blackout();
          exchange(stage, nextHere, nextThere, 4);

          stage.finish();
          for (Relay relay :
              stage.client.states("relay", List.of(nextHere, nextThere), Relay.class)) {
            assertThat(relay.wrong()).isEmpty();
            assertThat(relay.heard()).containsValue(7);
          }
        });
  }

  @Test
  void anUpperHalfThatFindsItsChannelLeadingToItselfStillHandlesItsOwnEvents() {
    Stage.play(
        1,
        stage -> {
          exchange(stage, "a", "b", 1);
          new Reshaper(stage.cluster).split(stage.cluster.topology().shardOf(0));
          stage.await(() -> stage.cluster.topology().shards().size() == 2);
          stage.finish();
          lose(stage, () -> {}).start();
          stage.time.runFor(30_000); // A later leader would make the channel afresh.
          String one = stage.keyOn(1, "relay");
          String other = stage.keyOn(1, "relay");

          exchange(stage, one, other, 2);

          stage.finish();
          assertThat(stage.client.state("relay", other, Relay.class).heard()).containsValue(2);
        });
  }

  @Test
  void aLowerHalfThatHadSentNothingSinceItsSplitIsHeardAfterALoss() {
    Stage.play(
        new Layout(4, 1, 1, new Settings(Stage.RETENTION, 4 << 10, 8)),
        stage -> {
          exchange(stage, "a", "b", 1);
          stage.finish();
          new Reshaper(stage.cluster).split(stage.cluster.topology().shardOf(0));
          stage.await(() -> stage.cluster.topology().shards().size() == 2);
          ShardSpec upper = stage.cluster.topology().shards().getLast();
          stage.await(
              () -> {
                stage
                    .leader(1)
                    .host()
                    .carryOut(new Order(upper.id(), upper.epoch(), List.of(3, 0, 1)));
                return stage.cluster.topology().shardOf(upper.id()).isOn(3);
              });
          String there = stage.keyOn(1, "relay");
          String next = stage.keyOn(0, "relay");

          lose(stage, () -> exchange(stage, stage.keyOn(0, "relay"), there, 5)).start();
          exchange(stage, next, there, 2);

          stage.finish();
          assertThat(stage.client.state("relay", there, Relay.class).heard())
              .containsEntry(next, 2);
        });
  }

  private static void exchange(Stage stage, String one, String other, int times) {
    for (int i = 0; i < times; i++) {
      stage.call("relay", one, new Relay.Emit(other, 1, Flaw.NONE, 0));
      stage.call("relay", other, new Relay.Emit(one, 1, Flaw.NONE, 0));
    }
  }

  @Test
  void aDirectoryThatHasLostANodesRecordTakesItOverFromTheOthersAndIsStillObeyed() {
    Stage.play(
        new Layout(5, 1, 10, new Settings(Stage.RETENTION, 4 << 10, 8)),
        1,
        stage -> {
          Reshaper operator = new Reshaper(stage.cluster);
          assertThat(operator.settle(60_000)).isTrue();
          Node bystander = stage.cluster.node(4);
          Node lost =
              lose(
                  stage,
                  () -> {
                    stage.time.runFor(5000);
                    operator.add();
                    stage.await(() -> !stage.cluster.topology().shardsOn(5).isEmpty());
                    stage.time.runFor(10_000);
                  });
          long revision = bystander.host().clusterMap().agreement().revision();
          lost.start();
          assertThat(operator.settle(60_000)).isTrue();

          operator.add();

          stage.await(() -> !stage.cluster.topology().shardsOn(6).isEmpty());
          stage.time.runFor(1100); // It learns the map from the answer to its next heartbeat.
          assertThat(bystander.host().clusterMap().nodes()).hasSize(7);
          assertThat(bystander.host().clusterMap().agreement())
              .isEqualTo(stage.leader(0).host().clusterMap().agreement())
              .matches(agreement -> agreement.revision() > revision);
        });
  }

  @Test
  void aShardThatMayHaveLostCallsHoldsThemAndChargesARepeatedPurchaseOnce() {
    Stage.play(
        1,
        stage -> {
          Checkout cart = stage.cart("pen", "ann", 500);
          stage.start(
              Checkout.SAGA, "first", cart); // The shard's secret comes with its first call.
          stage.awaitEnd(Checkout.SAGA, "first");
          Runnable buy = () -> stage.start(Checkout.SAGA, "order", cart);
          lose(
              stage,
              () -> {
                buy.run();
                assertThat(stage.awaitEnd(Checkout.SAGA, "order")).isEqualTo("completed");
              });
          int calls = stage.provider.calls();

          buy.run();
          stage.time.runFor(60_000);
          assertThat(stage.provider.calls()).isEqualTo(calls);
          assertThat(stage.stalled()).contains("release-calls");

          stage.client.askOk(new Request.ReleaseCalls(0, true));
          assertThat(stage.awaitEnd(Checkout.SAGA, "order")).isEqualTo("completed");
          assertThat(stage.provider.charges("order")).hasSize(1);
        });
  }

  @Test
  void aShardThatKeptItsLeaderHoldsNothingThenOrLater() {
    Stage.play(
        1,
        stage -> {
          Checkout cart = stage.cart("pen", "ann", 500);
          Node lost = stage.cluster.node(2);
          lost.crash();
          stage.time.runFor(5000);
          stage.cluster.assumeLost(lost, stage.others(lost));
          stage.time.runFor(2000);
          stage.blackout();

          stage.start(Checkout.SAGA, "order", cart);

          assertThat(stage.awaitEnd(Checkout.SAGA, "order")).isEqualTo("completed");
        });
  }

  @Test
  void aRestoredClusterNoticesItsOwnFirstLossThoughItsOriginalHadOne() {
    Stage.play(
        1,
        stage -> {
          stage.start(Checkout.SAGA, "first", stage.cart("ink", "bob", 500));
          stage.awaitEnd(Checkout.SAGA, "first");
          giveUpTheOnlyCopy(stage).start();
          stage.world.awaitHealth();
          Cluster old = stage.cluster;
          Cluster again =
              new Cluster(old.app(), old.layout(), 1, null, StoppedCopyTest.copyOf(stage));
          Client client = new Client(again);
          Checkout cart = stage.cart("pen", "ann", 0);
          client.askOk(new Request.ReleaseCalls(0, true));
          assertThat(again.time().runUntil(again::healthy, 60_000)).isTrue();

          again.nodes().forEach(Node::losePower);
          List<Node> survivors = again.nodes().subList(1, 3);
          survivors.forEach(Node::start);
          again.assumeLost(again.node(0), survivors);
          client.askOk(client.call("stock", "pen", new Stock.Restock(1)));
          client.askOk(client.call("wallet", "ann", new Wallet.Deposit(100)));
          client.askOk(Request.start(Checkout.SAGA.name(), "order", Json.write(cart), 0));
          again.time().runFor(10_000);

          assertThat(client.askOk(Operator.listStalled(again.topology().shardOf(0))).toString())
              .contains("release-calls");
        });
  }

  @Test
  void aJournalsCursorThatHasSeenLostEntriesIsRefusedAndAnEarlierOneGoesOn() {
    Stage.play(
        1,
        stage -> {
          stage.append("t", 1, 3);
          List<String> cursors = new ArrayList<>(List.of(nextPage(stage)));
          lose(
              stage,
              () -> {
                stage.append("t", 4, 6);
                cursors.add(nextPage(stage));
              });
          stage.append("t", 7, 12);

          assertThat(stage.client.ask(page(cursors.getFirst())).status()).isEqualTo(200);
          assertThat(stage.client.ask(page(cursors.getLast())).status()).isEqualTo(410);
        });
  }

  private static String nextPage(Stage stage) {
    return stage.client.askOk(page("")).path("next").asString();
  }

  private static Request page(String cursor) {
    return Request.journal("tape", "t", cursor, 1);
  }

  /** Marks 4 to 6 are lost with the node that this gives, which would like to lead. */
  private static Node giveUpTheOnlyCopy(Stage stage) {
    stage.append("t", 1, 3);
    Node lost = lose(stage, () -> stage.append("t", 4, 6));
    assertThat(stage.marks("t")).containsExactly(1, 2, 3);
    return lost;
  }

  /** Loses whatever {@code doomed} writes, and gives the node that still has it. */
  static Node lose(Stage stage, Runnable doomed) {
    List<Node> nodes = stage.cluster.nodes();
    Node lost = nodes.getFirst();
    stage.time.runFor(500);
    nodes.get(1).crash();
    doomed.run();
    stage.time.runFor(3000);
    lost.crash();
    nodes.get(2).crash();
    nodes.get(2).disk().wipe();
    List.of(nodes.get(1), nodes.get(2)).forEach(Node::start);
    stage.cluster.assumeLost(lost, stage.others(lost));
    return lost;
  }

  private static History historyOf(Node node) {
    return node.host().clusterMap().history();
  }
}
