package dev.skald.testkit.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Position;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.shard.ShardStatus;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.storage.MissingStoresTest.Counter;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * All three disks go back in time, which no rule can notice. One true disk then returns, with
 * committed entries of one shard that its leader lacks.
 */
class HaltedReplicaTest {
  private final Cluster cluster =
      new Cluster(
          App.named("counters").object("counter", new Counter(0)),
          new Layout(3, 1, 2, new Settings(Duration.ofHours(1), 4 << 10, 8)),
          1,
          null);
  private final ShardSpec forked = cluster.topology().shards().getLast();
  private final ShardSpec other = cluster.topology().shards().getFirst();
  private final Node witness = cluster.node(2);
  private Position stored;

  @BeforeEach
  void fork() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(5000);
    List<SimStorage.Image> old = cluster.nodes().stream().map(node -> node.disk().copy()).toList();
    add(forked, 50);
    cluster.time().runFor(10_000);
    SimStorage.Image latest = witness.disk().copy();
    stored = witness.disk().position(forked.id());

    cluster.nodes().forEach(Node::crash);
    cluster.nodes().forEach(node -> node.disk().restore(old.get(node.index())));
    cluster.nodes().forEach(Node::start);
    cluster.time().runUntil(cluster::healthy, 60_000);
    witness.crash();
    witness.disk().restore(latest);
    witness.start();
    cluster.time().runFor(5000);
  }

  @Test
  void itSaysWhyAndKeepsItsDataThroughARestart() {
    for (int start = 0; start < 2; start++) {
      assertThat(status().activity()).isEqualTo("halted on a broken invariant");
      assertThat(status().trouble()).contains("every leader has every committed entry");
      assertThat(witness.saysHealthy()).isFalse();
      assertThat(witness.disk().position(forked.id())).isEqualTo(stored);
      witness.crash();
      witness.start();
      cluster.time().runFor(5000);
    }
  }

  @Test
  void itsNodesOtherShardGoesOnAndItsLogIsTrimmed() {
    cluster.node(1).crash();
    add(other, 300);
    int files = witness.disk().logFiles();

    add(other, 1000);

    assertThat(witness.disk().logFiles()).isLessThan(2 * files);
  }

  @Test
  void itKeepsItsDataThoughItsShardMovesAway() {
    Reshaper reshaper = new Reshaper(cluster);
    reshaper.add();
    cluster.time().runFor(5000);
    reshaper.tell("drain", witness);
    cluster.time().runUntil(() -> !onWitness(), 3_600_000);
    cluster.time().runFor(30_000);

    assertThat(onWitness()).isFalse();
    assertThat(witness.disk().position(forked.id())).isEqualTo(stored);
  }

  private boolean onWitness() {
    return witness.host().clusterMap().topology().shardOf(forked.id()).isOn(witness.index());
  }

  private ShardStatus status() {
    return cluster.status(witness).stream()
        .filter(status -> status.shard() == forked.id())
        .findFirst()
        .orElseThrow();
  }

  private void add(ShardSpec shard, int times) {
    String id =
        IntStream.iterate(0, n -> n + 1)
            .mapToObj(n -> "c" + n)
            .filter(key -> shard.holds(new Address("counter", key).hash()))
            .findFirst()
            .orElseThrow();
    byte[] body = Json.write(new Counter.Add("x".repeat(1000)));
    for (int i = 0; i < times; i++) {
      Request add = Request.invoke("counter", id, "add", body, id + "-" + cluster.time().micros());
      assertThat(cluster.ask(cluster.node(0), add).status()).isEqualTo(200);
    }
  }
}
