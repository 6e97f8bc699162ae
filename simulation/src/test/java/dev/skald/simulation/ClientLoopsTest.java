package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Snapshot;
import dev.skald.tidewell.Tidewell;
import dev.skald.tidewell.Wallet;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Some of a node's loops hold no shards, as on a machine with four or more cores. */
class ClientLoopsTest {
  private static final int WALLETS = 40;

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void aBackupHasEveryShard(int loops) throws IOException {
    Layout layout = new Layout(3, loops, 3 * (loops + 1), Settings.DEFAULT);
    Cluster cluster = new Cluster(Tidewell.app(Provider.ADDRESS), layout, 1, null);
    for (Node node : cluster.nodes()) {
      node.crash();
      node.setClientLoops(1);
      node.start();
    }
    cluster.time().runUntil(cluster::healthy, 60_000);
    Client client = new Client(cluster);
    for (int i = 0; i < WALLETS; i++) {
      client.askOk(
          Request.invoke("wallet", "w" + i, "deposit", Json.write(Map.of("amount", 7)), "first"));
    }

    Snapshot backup = new Snapshot.Taker(cluster).take();

    Cluster restored = new Cluster(cluster.app(), layout, 2, null, backup);
    restored.time().runUntil(restored::healthy, 60_000);
    Client reader = new Client(restored);
    for (int i = 0; i < WALLETS; i++) {
      assertThat(reader.state("wallet", "w" + i, Wallet.class).balance()).isEqualTo(7);
    }
  }
}
