package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Turn;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.frame.Frames;
import dev.skald.core.host.Restore;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.state.UpperHalf;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.storage.Exports;
import dev.skald.testkit.storage.SimStorage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The upper half of a split can't elect a leader, while the lower half is written to. */
class UnstartedHalfTest {
  private static final int MIDDLE = Topology.HASHES / 2;

  public record Note(String text) {
    @Exposed
    public record Write(String text) implements Event<Note> {
      @Override
      public Note apply(Note note, Turn<Note> turn) {
        return new Note(text);
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("notes").object("note", new Note("")),
          new Layout(3, 1, 1, new Settings(Duration.ofHours(24), 16 << 10, 8192)),
          1,
          null);
  private final List<String> lowerKeys =
      IntStream.iterate(0, i -> i + 1)
          .mapToObj(i -> "k" + i)
          .filter(key -> new Address("note", key).hash() < MIDDLE)
          .limit(200)
          .toList();
  private final Network.Trap upperHalf =
      cluster
          .network()
          .trap(frame -> frame.kind() == Frames.Kind.REPLICATION && frame.target() == MIDDLE);

  @BeforeEach
  void split() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    Reshaper reshaper = new Reshaper(cluster);
    while (cluster.topology().shards().size() == 1) {
      reshaper.split(cluster.topology().shardOf(0));
      cluster.time().runFor(500);
    }
  }

  @Test
  void theLowerHalfGoesOn() {
    assertThat(lowerKeys.stream().allMatch(this::write)).isTrue();
  }

  @Test
  void theLowerHalfRecoversOnceTheUpperHasStarted() {
    assertThat(lowerKeys.stream().takeWhile(this::write).toList()).isNotEmpty();

    upperHalf.open();
    cluster.time().runFor(5000);

    assertThat(lowerKeys).allMatch(this::write);
  }

  @Test
  void aRestoredLowerHalfDoesNotWaitForTheUpper() {
    lowerKeys.forEach(this::write);
    cluster.nodes().forEach(Node::crash);
    SimStorage disk = cluster.node(0).disk();
    assertThat(disk.rows(0)).containsKey(UpperHalf.KEY.bytes());
    List<ShardCut> cuts =
        cluster.topology().shards().stream()
            .map(half -> new ShardCut(1, half.id(), half.end(), 0, 0, List.of()))
            .toList();
    List<NodeSpec> nodes =
        IntStream.range(0, 4)
            .mapToObj(i -> new NodeSpec(i, "n" + i, "", "", "", "", "", NodeSpec.State.ACTIVE, 0))
            .toList();
    Restore restore = new Restore(cuts, nodes, Topology.even(4, 1), 1);

    restore.adapt(restore.shards().getFirst(), disk.putStore(0, Exports.of(disk, 0)), () -> {});
    cluster.time().runFor(1000);

    assertThat(disk.rows(0)).doesNotContainKey(UpperHalf.KEY.bytes());
  }

  private boolean write(String key) {
    byte[] body = Json.write(new Note.Write(key.repeat(500)));
    return cluster.ask(cluster.node(0), Request.invoke("note", key, "write", body, "")).status()
        == 200;
  }
}
