package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.state.Resident;
import dev.skald.core.state.Table;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Relay;
import dev.skald.testkit.cluster.Node;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Committed data that passes its checksum but can't be read halts the node. It is often met while a
 * frame is being taken, and must not pass for a bad frame.
 */
class UnreadableDataTest {
  private static final byte[] FROM_A_LATER_RELEASE = {99, 1, 1};

  @Test
  void anEntryOfAnUnknownFormatIsNeverSkipped() {
    Stage.play(
        1,
        stage -> {
          stage.append("t", 1, 3);
          stage.finish();
          stage.cluster.nodes().forEach(Node::crash);
          for (Node node : stage.cluster.nodes()) {
            Log log = node.disk().start(false).openLog(stage.id(0), deafLoop());
            long last = log.lastIndex();
            log.append(new Log.Entry(last + 1, log.term(), log.term(), FROM_A_LATER_RELEASE), last);
          }
          stage.time.runFor(1000);

          assertHalts(stage, () -> stage.append("t", 4, 4));
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"CHANNELS", "INBOX_MARKS"})
  void garbledRecordsAreNotTakenForABadFrame(Resident.Kind kind) {
    Stage.play(
        2,
        stage -> {
          String sender = stage.keyOn(0, "relay");
          Relay.Emit emit = new Relay.Emit(stage.keyOn(1, "relay"), 1, Flaw.NONE, 0);
          stage.call("relay", sender, emit);
          stage.finish();
          stage.time.runFor(10_000); // An idle shard takes a checkpoint.
          stage.cluster.nodes().forEach(Node::crash);
          stage.cluster.nodes().forEach(node -> garble(stage, node, kind));

          assertHalts(stage, () -> stage.call("relay", sender, emit));
        });
  }

  private static void garble(Stage stage, Node node, Resident.Kind kind) {
    byte[] key = Table.META.key().u8(kind.ordinal()).toBytes();
    List<byte[]> values =
        stage.cluster.topology().shards().stream()
            .flatMap(shard -> node.disk().rows(shard.id()).entrySet().stream())
            .filter(row -> Arrays.equals(row.getKey(), key))
            .map(row -> row.getValue())
            .toList();
    assertThat(values).isNotEmpty();
    values.forEach(value -> Arrays.fill(value, (byte) 0xFF));
  }

  private static void assertHalts(Stage stage, Runnable use) {
    assertThatThrownBy(
            () -> {
              stage.cluster.nodes().forEach(Node::start);
              use.run();
              stage.time.runFor(10_000);
            })
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("can't be read");
    assertThat(stage.trace).noneMatch(line -> line.contains("Dropped a"));
  }

  /** A log needs its loop only to say that it has synced. */
  private static Loop deafLoop() {
    return (Loop)
        Proxy.newProxyInstance(
            Loop.class.getClassLoader(),
            new Class<?>[] {Loop.class},
            (loop, method, arguments) -> method.getName().equals("equals") ? false : null);
  }
}
