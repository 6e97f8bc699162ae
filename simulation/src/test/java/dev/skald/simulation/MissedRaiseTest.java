package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.frame.Frames;
import dev.skald.core.json.Json;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node comes to lead a shard before the directory has told it of a raised retention. */
class MissedRaiseTest {
  private static final int WALLETS = 20;

  private final Cluster cluster =
      new Cluster(Tidewell.app(Provider.ADDRESS), new Layout(3, 1, 3, retention(30)), 1, null);
  private final Client client = new Client(cluster);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itAppliesNoRepeat(boolean hearsTheDirectory) {
    cluster.time().runUntil(cluster::healthy, 60_000);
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
    for (Node node : List.of(cluster.node(0), cluster.node(1))) {
      node.crash();
      node.configure(retention(3600));
      node.start();
      cluster.time().runFor(5000);
    }
    cluster.time().runFor(60_000);
    cluster.node(2).resume();
    cluster.time().runFor(30_000);
    assertThat(cluster.leaders().values()).anyMatch(shard -> shard.leader() == 2);

    depositInEach();

    for (int i = 0; i < WALLETS; i++) {
      assertThat(client.state("wallet", "w" + i, Wallet.class).balance()).isEqualTo(1);
    }
  }

  private void depositInEach() {
    for (int i = 0; i < WALLETS; i++) {
      client.askOk(
          Request.call("wallet", "w" + i, "deposit", Json.write(Map.of("amount", 1)), "first"));
    }
  }

  private static Settings retention(int seconds) {
    return new Settings(Duration.ofSeconds(seconds), 1 << 20, 64);
  }
}
