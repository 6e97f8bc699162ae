package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.core.port.Settings;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A node's saved map is damaged, in a cluster that was restored from a backup of a split shard. */
class LostMapTest {
  record Note() {}

  private static final App APP = App.named("notes").object("note", new Note());

  private static boolean recoversWith(int nodes) throws IOException {
    Cluster old = new Cluster(APP, new Layout(3, 1, 1, Settings.DEFAULT), 1, null);
    old.time().runUntil(old::healthy, 60_000);
    Reshaper reshaper = new Reshaper(old);
    while (old.topology().shards().size() == 1) {
      reshaper.split(old.topology().shardOf(0));
      old.time().runFor(500);
    }
    old.time().runFor(10_000);
    Snapshot backup = new Snapshot.Taker(old).take();
    Cluster restored = new Cluster(APP, new Layout(nodes, 1, 1, Settings.DEFAULT), 2, null, backup);
    assertThat(restored.time().runUntil(restored::healthy, 60_000)).as("restored").isTrue();
    restored.time().runFor(10_000);

    Node node = restored.node(0);
    node.crash();
    node.disk().putMap(new byte[16]);
    node.start();
    restored.time().runFor(60_000);
    return node.saysHealthy() && restored.status(node).size() == 2;
  }

  @Test
  void itLearnsTheMapFromItsPeers() throws IOException {
    assertThat(recoversWith(3)).isTrue();
  }

  @Test
  void aNodeOnItsOwnFindsItsShardsAgain() throws IOException {
    assertThat(recoversWith(1)).isTrue();
  }
}
