package dev.skald.testkit.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Turn;
import dev.skald.core.json.Json;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every node starts once with its log but without its stores, whose volume is not yet mounted. */
class MissingStoresTest {
  record Counter(int count) {
    @Exposed
    record Add(String padding) implements Event<Counter> {
      @Override
      public Counter apply(Counter counter, Turn<Counter> turn) {
        return new Counter(counter.count + 1);
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("counters").object("counter", new Counter(0)),
          new Layout(3, 1, 1, new Settings(Duration.ofHours(1), 4 << 10, 8)),
          1,
          null);

  @Test
  @ExpectedToFail(
      "A log that does not follow on from its store is cleared, though no peer has more")
  void noWriteIsLostOnceTheStoresAreBack() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    add(300, "x".repeat(1000)); // The logs are trimmed behind the checkpoints.
    cluster.time().runFor(5000);
    add(3, "");
    cluster.nodes().forEach(Node::crash);
    List<byte[]> stores = cluster.nodes().stream().map(node -> Exports.of(node.disk(), 0)).toList();

    cluster.nodes().forEach(node -> node.disk().putStore(0, new StoreContents().encode()));
    cluster.nodes().forEach(Node::start);
    cluster.time().runFor(10_000);
    cluster.nodes().forEach(Node::crash);
    cluster.nodes().forEach(node -> node.disk().putStore(0, stores.get(node.index())));
    cluster.nodes().forEach(Node::start);
    cluster.time().runUntil(cluster::healthy, 60_000);

    Response read = cluster.ask(cluster.node(0), Request.read("counter", "c"));
    assertThat(read.status()).isEqualTo(200);
    assertThat(Json.tree(read.body()).at("/state/count").asInt()).isEqualTo(303);
  }

  private void add(int times, String padding) {
    Request add = Request.call("counter", "c", "add", Json.write(new Counter.Add(padding)), "");
    for (int i = 0; i < times; i++) {
      assertThat(cluster.ask(cluster.node(0), add).status()).isEqualTo(200);
    }
  }
}
