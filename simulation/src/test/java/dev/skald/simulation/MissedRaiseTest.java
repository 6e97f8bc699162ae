package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.FinalState;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.tidewell.Tidewell;
import dev.skald.tidewell.Wallet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node comes to lead a shard before the directory has told it of a raised retention. */
class MissedRaiseTest {
  private static final int WALLETS = 20;

  private Cluster cluster;
  private Client client;

  private void start(int nodes) {
    cluster =
        new Cluster(
            Tidewell.app(Provider.ADDRESS), new Layout(nodes, 1, nodes, retention(30)), 1, null);
    client = new Client(cluster);
    cluster.time().runUntil(cluster::healthy, 60_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itAppliesNoRepeat(boolean hearsTheDirectory) {
    start(3);
    depositInEach();
    FinalState.awaitCheckpoints(cluster);
    cluster.node(2).pause();
    cluster
        .network()
        .trap(
            frame ->
                hearsTheDirectory
                    ? frame.from() == 2 && frame.kind() == Frames.Kind.HEARTBEAT
                    : frame.to() == 2 && frame.kind() == Frames.Kind.HEARTBEAT_REPLY);
    cluster.time().runFor(5000);
    raiseOn(0, 1);
    cluster.time().runFor(60_000);
    cluster.node(2).resume();
    cluster.time().runFor(30_000);
    assertThat(cluster.leaders().values()).anyMatch(shard -> shard.leader() == 2);

    assertThatRepeatsAreNotApplied();
  }

  @Test
  void norIfItsShardHasHadNoLeaderSinceTheRaise() {
    start(5);
    depositInEach();
    FinalState.awaitCheckpoints(cluster);
    List<Node> absent = List.of(cluster.node(3), cluster.node(4));
    absent.forEach(Node::pause);
    cluster.time().runFor(5000);
    raiseOn(0, 1, 2);
    cluster.time().runFor(60_000);
    long heardAt = cluster.time().micros() + 60_000_000;
    cluster
        .network()
        .trap(
            frame ->
                frame.to() >= 3
                    && frame.kind() == Frames.Kind.HEARTBEAT_REPLY
                    && cluster.time().micros() < heardAt);
    absent.forEach(Node::resume);
    cluster.time().runFor(30_000);
    assertThat(cluster.leaders().values()).anyMatch(shard -> shard.leader() >= 3);

    assertThatRepeatsAreNotApplied();
  }

  private void raiseOn(int... nodes) {
    for (int index : nodes) {
      Node node = cluster.node(index);
      node.crash();
      node.configure(retention(3600));
      node.start();
      cluster.time().runFor(5000);
    }
  }

  private void assertThatRepeatsAreNotApplied() {
    depositInEach();

    for (int i = 0; i < WALLETS; i++) {
      assertThat(client.state("wallet", "w" + i, Wallet.class).balance()).isEqualTo(1);
    }
  }

  private void depositInEach() {
    for (int i = 0; i < WALLETS; i++) {
      client.askOk(
          Request.invoke("wallet", "w" + i, "deposit", Json.write(Map.of("amount", 1)), "first"));
    }
  }

  private static Settings retention(int seconds) {
    return new Settings(Duration.ofSeconds(seconds), 1 << 20, 64);
  }
}
