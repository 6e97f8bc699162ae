package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.tidewell.Wallet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients are told while a shard has no leader. The second trio's shard is the victim. */
class LeaderlessTest {
  private record Answer(List<ResultCode> codes, long millis) {}

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void requestsAreRefusedAtOnceAfterTwoSecondsAndServedOnceThereIsALeader(int routers) {
    Stage.play(
        layout(routers),
        stage -> {
          Node gateway = stage.cluster.node(routers == 0 ? 0 : 6);
          String sound = stage.keyOn(0, "wallet");
          String wallet = stage.keyOn(1, "wallet");
          Node leader = stage.leader(1);
          Node follower = followerOf(stage, leader);
          leader.losePower();
          follower.losePower();

          Answer first = ask(stage, gateway, deposit(stage, wallet));
          assertThat(first.codes).as("it went to the dead leader").containsOnly(ResultCode.UNKNOWN);
          assertThat(first.millis).isBetween(2000L, 3500L);
          for (int i = 0; i < 12; i++) { // Each of the node's loops finds out for itself.
            ask(stage, gateway, deposit(stage, wallet));
          }

          for (int i = 0; i < 20; i++) {
            stage.time.runFor(300);
            Answer batch =
                ask(
                    stage,
                    gateway,
                    deposit(stage, wallet),
                    deposit(stage, sound),
                    deposit(stage, wallet));
            assertThat(batch.codes)
                .containsExactly(ResultCode.BUSY, ResultCode.OK, ResultCode.BUSY);
            assertThat(batch.millis).isLessThan(500);
          }

          leader.start();
          follower.start();
          stage.world.awaitHealth();
          stage.time.runFor(1000);
          assertThat(ask(stage, gateway, deposit(stage, wallet)).codes).containsOnly(ResultCode.OK);
          assertThat(stage.client.state("wallet", wallet, Wallet.class).balance()).isEqualTo(1);
        });
  }

  @Test
  void theFirstRequestToComeLongAfterwardsDoesNotWaitForAnElection() {
    Stage.play(
        layout(0),
        stage -> {
          Node leader = stage.leader(1);
          followerOf(stage, leader).crash();
          leader.crash();
          stage.time.runFor(5000);

          Answer answer =
              ask(stage, stage.cluster.node(0), deposit(stage, stage.keyOn(1, "wallet")));

          assertThat(answer.codes).containsOnly(ResultCode.UNKNOWN);
          assertThat(answer.millis).isLessThan(1500);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void anOrdinaryFailoverFailsNoRequest(int routers) {
    Stage.play(
        layout(routers),
        stage -> {
          Node gateway = stage.cluster.node(routers == 0 ? 0 : 6);
          List<Response> answers = new ArrayList<>();
          stage.leader(1).losePower();
          for (int i = 0; i < 100; i++) {
            gateway.submit(List.of(deposit(stage, stage.keyOn(1, "wallet"))), answers::addAll);
            stage.time.runFor(40);
          }
          stage.await(() -> answers.size() == 100);

          assertThat(answers).extracting(Response::code).containsOnly(ResultCode.OK);
        });
  }

  private static Layout layout(int routers) {
    return new Layout(6, 2, 2, new Settings(Stage.RETENTION, 4 << 10, 8)).withRouters(routers);
  }

  private static Node followerOf(Stage stage, Node leader) {
    return stage.cluster.topology().shards().get(1).nodes().stream()
        .filter(node -> node != leader.index())
        .map(stage.cluster::node)
        .findFirst()
        .orElseThrow();
  }

  private static Request deposit(Stage stage, String wallet) {
    return stage.client.call("wallet", wallet, new Wallet.Deposit(1));
  }

  private static Answer ask(Stage stage, Node gateway, Request... requests) {
    List<Answer> answer = new ArrayList<>();
    long began = stage.time.micros();
    gateway.submit(
        List.of(requests),
        all ->
            answer.add(
                new Answer(
                    all.stream().map(Response::code).toList(),
                    (stage.time.micros() - began) / 1000)));
    stage.await(() -> !answer.isEmpty());
    return answer.getFirst();
  }
}
