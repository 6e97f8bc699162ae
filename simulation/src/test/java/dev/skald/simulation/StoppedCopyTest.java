package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Order;
import dev.skald.core.port.Settings;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Relay;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Snapshot;
import dev.skald.testkit.storage.SimStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of all the disks holds every acknowledged write, whenever the cluster stopped. */
class StoppedCopyTest {
  private static final Settings SETTINGS = new Settings(Stage.RETENTION, 4 << 10, 8);
  private static final List<String> TAPES = IntStream.range(0, 6).mapToObj(i -> "t" + i).toList();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneReplicaMayBeOldOrEmptyButTwoMayNotBeEmpty(int behind) {
    Stage.play(
        new Layout(3, 1, 2, SETTINGS),
        behind,
        stage -> {
          append(stage, 1);
          Node old = stage.cluster.node(behind);
          SimStorage.Image earlier = old.disk().copy();
          append(stage, 2);
          stage.cluster.nodes().forEach(Node::losePower);

          old.disk().restore(earlier);
          assertRestores(stage, copyOf(stage), 1, 2);
          old.disk().wipe();
          assertRestores(stage, copyOf(stage), 1, 2);
          stage.others(old).getFirst().disk().wipe();
          assertThatThrownBy(() -> copyOf(stage)).hasMessageContaining("too few sound replicas");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itMayBeTakenAtAnyMomentOfASplitOrAMove(boolean splits) {
    Stage.play(
        new Layout(4, 2, 1, SETTINGS),
        1,
        stage -> {
          append(stage, 1);
          ShardSpec shard = stage.cluster.topology().shardOf(0);
          if (splits) {
            new Reshaper(stage.cluster).split(shard);
          } else {
            stage.leader(0).host().carryOut(new Order(0, shard.epoch(), List.of(0, 1, 3)));
          }
          List<Snapshot> copies = new ArrayList<>();
          for (int since = 0; since < 30; ) {
            stage.time.runFor(1);
            copies.add(copyOf(stage));
            since += stage.cluster.topology().shardOf(0).epoch();
            assertThat(copies).hasSizeLessThan(3000);
          }

          copies.reversed().stream().limit(40).forEach(copy -> assertRestores(stage, copy, 1));
        });
  }

  @Test
  void theDiskOfANodeThatWasGivenUpIsPassedOver() {
    Stage.play(
        new Layout(3, 1, 1, SETTINGS),
        1,
        stage -> {
          append(stage, 1);
          HistoriesTest.lose(stage, () -> append(stage, 2));
          stage.await(() -> stage.cluster.node(2).saysWhole());
          append(stage, 3);

          assertRestores(stage, copyOf(stage), 1, 3);
          stage.cluster.node(1).crash();
          stage.cluster.node(1).disk().wipe();
          assertThatThrownBy(() -> copyOf(stage))
              .hasMessageContaining("n1: its data is from before assume-lost");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void disksOfTwoStopsAreRefusedIfAMessageWasSentBetweenThem(int olderShard) {
    Stage.play(
        new Layout(6, 1, 2, SETTINGS),
        1,
        stage -> {
          assertThat(new Reshaper(stage.cluster).settle(120_000)).isTrue();
          List<Node> older =
              stage.cluster.topology().shardOf(stage.id(olderShard)).nodes().stream()
                  .map(stage.cluster::node)
                  .toList();
          List<SimStorage.Image> earlier = older.stream().map(node -> node.disk().copy()).toList();
          stage.call(
              "relay",
              stage.keyOn(0, "relay"),
              new Relay.Emit(stage.keyOn(1, "relay"), 1, Flaw.NONE, 0));
          stage.time.runFor(5000);
          append(stage, 1);
          stage.cluster.nodes().forEach(Node::crash);
          List<SimStorage.Image> later = older.stream().map(node -> node.disk().copy()).toList();

          older.forEach(node -> node.disk().restore(earlier.get(older.indexOf(node))));
          assertThatThrownBy(() -> copyOf(stage)).hasMessageContaining("not from one stop");

          older.forEach(node -> node.disk().restore(later.get(older.indexOf(node))));
          assertRestores(stage, copyOf(stage), 1);
        });
  }

  private static void append(Stage stage, int mark) {
    TAPES.forEach(tape -> stage.append(tape, mark, mark));
  }

  static Snapshot copyOf(Stage stage) {
    try {
      return Snapshot.ofCopy(stage.cluster);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void assertRestores(Stage stage, Snapshot copy, Integer... marks) {
    Layout layout = new Layout(1, 1, stage.cluster.layout().shards(), SETTINGS);
    Client client = new Client(new Cluster(stage.cluster.app(), layout, 1, null, copy));
    for (Tape tape : client.states("tape", TAPES, Tape.class)) {
      assertThat(tape.marks()).containsExactly(marks);
    }
  }
}
