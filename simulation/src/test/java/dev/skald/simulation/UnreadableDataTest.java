package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.state.Resident;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Output;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Relay;
import dev.skald.simulation.lab.Tape;
import dev.skald.testkit.cluster.Node;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Committed data that passes its checksum but can't be read is never skipped. It is often met while
 * a frame is being taken, and must not pass for a bad frame.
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
  void garbledRecordsStopOnlyTheirShardAndAreNotTakenForABadFrame(Resident.Kind kind) {
    Stage.play(
        2,
        stage -> {
          String sender = stage.keyOn(0, "relay");
          Relay.Emit emit = new Relay.Emit(stage.keyOn(1, "relay"), 1, Flaw.NONE, 0);
          stage.call("relay", sender, emit);
          stage.finish();
          int bad = kind == Resident.Kind.CHANNELS ? 0 : 1;
          Runnable mend = garble(stage, bad, Table.META.key().u8(kind.ordinal()));

          Response refused = append(stage, stage.keyOn(bad, "tape"));
          assertThat(refused.status()).isEqualTo(503);
          assertThat(new String(refused.body(), UTF_8)).contains("can't be read");
          assertThat(stage.cluster.leaders().get(stage.id(bad)).trouble())
              .contains("can't be read");
          assertThat(append(stage, stage.keyOn(1 - bad, "tape")).status()).isEqualTo(200);
          assertThat(stage.cluster.nodes()).allMatch(Node::saysHealthy);
          assertThat(stage.trace).noneMatch(line -> line.contains("Dropped a"));
          mend.run();
          stage.call("relay", sender, emit);
          stage.finish();
        });
  }

  @Test
  void anUnreadableObjectStopsOnlyItsCallsAndTheChannelThatWaitsForIt() {
    Stage.play(
        2,
        stage -> {
          String sender = stage.keyOn(0, "relay");
          String hearer = stage.keyOn(1, "relay");
          Relay.Emit emit = new Relay.Emit(hearer, 1, Flaw.NONE, 0);
          stage.call("relay", sender, emit);
          Runnable mend = garble(stage, 1, Table.OBJECT.key(new Address("relay", hearer)));

          stage.call("relay", sender, emit);
          stage.time.runFor(20_000);
          assertThat(ask(stage, stage.client.call("relay", hearer, emit)).status())
              .isGreaterThanOrEqualTo(500);
          assertThat(append(stage, stage.keyOn(1, "tape")).status()).isEqualTo(200);
          assertThat(stage.stalled())
              .contains(hearer, "unreadable row", "unreadable message from shard 0");

          mend.run();
          stage.finish();
          assertThat(stage.client.state("relay", hearer, Relay.class).heard())
              .containsEntry(sender, 2);
          assertThat(stage.stalled()).isEmpty();
        });
  }

  @Test
  void anUnreadableRowOfDueWorkStopsOnlyItsQueue() {
    Stage.play(
        1,
        stage -> {
          String sender = stage.keyOn(0, "relay");
          stage.call(
              "relay",
              sender,
              new Relay.Emit("parked", 1, Flaw.throwing("always", Integer.MAX_VALUE), 0));
          garble(stage, 0, Table.PARKED_EVENT.key());

          stage.await(() -> stage.stalled().contains("unreadable row"));
          for (int minute = 1; minute <= 12; minute++) {
            stage.call("relay", sender, new Relay.Emit("sound", 1, Flaw.NONE, 0));
            stage.time.runFor(60_000);
          }
          assertThat(stage.client.state("relay", "sound", Relay.class).heard())
              .containsEntry(sender, 12);
          assertThat(stage.stalled()).contains("unreadable row");
        });
  }

  private static Response append(Stage stage, String tape) {
    return ask(stage, stage.client.call("tape", tape, new Tape.Append(1, false, Flaw.NONE, "")));
  }

  private static Response ask(Stage stage, Request request) {
    return stage.cluster.ask(stage.cluster.node(0), request);
  }

  /** Spoils each copy of the rows with that prefix. What it gives stands for a mended release. */
  private static Runnable garble(Stage stage, int shard, Output prefix) {
    stage.cluster.expectUnreadableRows();
    Map<byte[], byte[]> sound = new TreeMap<>(Arrays::compare);
    changeRows(
        stage,
        shard,
        prefix,
        (key, value) -> {
          sound.putIfAbsent(key, value.clone());
          Arrays.fill(value, (byte) 0xFF);
        });
    assertThat(sound).isNotEmpty();
    return () ->
        changeRows(
            stage,
            shard,
            prefix,
            (key, value) -> System.arraycopy(sound.get(key), 0, value, 0, value.length));
  }

  private static void changeRows(
      Stage stage, int shard, Output prefix, BiConsumer<byte[], byte[]> change) {
    stage.time.runFor(70_000); // Each shard takes a checkpoint.
    stage.cluster.nodes().forEach(Node::crash);
    for (Node node : stage.cluster.nodes()) {
      node.disk()
          .rows(stage.id(shard))
          .forEach(
              (key, value) -> {
                if (key.length >= prefix.size()
                    && Arrays.equals(Arrays.copyOf(key, prefix.size()), prefix.toBytes())) {
                  change.accept(key, value);
                }
              });
    }
    stage.cluster.nodes().forEach(Node::start);
    stage.time.runFor(10_000);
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
