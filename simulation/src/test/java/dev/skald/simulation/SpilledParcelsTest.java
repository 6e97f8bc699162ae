package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Lane;
import dev.skald.core.channel.Outbox;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.port.Store;
import dev.skald.core.request.Request;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.simulation.check.FinalState;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Lab;
import dev.skald.simulation.lab.Relay;
import dev.skald.simulation.lab.Tape;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.storage.SimStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Where unconfirmed parcels are kept: in memory at first, and in rows once their receiver is
 * silent.
 */
class SpilledParcelsTest {
  @Test
  void aParcelStaysWithItsSenderUntilItsBatchHasCommitted() {
    Stage.play(
        2,
        stage -> {
          String sender = stage.keyOn(0, "relay");
          String hearer = stage.keyOn(1, "relay");
          stage.client.askOk(emit(stage, sender, hearer, 0));
          stage.finish();
          Network.Trap parcels = stage.trap(0, 1, Lane.EVENTS);
          Network.Trap all = stage.network.trap(frame -> frame.from() != frame.to());

          stage.leader(0).submit(List.of(emit(stage, sender, hearer, 0)), answers -> {});
          stage.time.runFor(100);

          assertThat(parcels.caught()).isEmpty();
          all.open();
          all.caught().forEach(stage.network::deliver);
          stage.await(() -> !parcels.caught().isEmpty());
          parcels.open();
          stage.finish();
          assertHeard(stage, sender, hearer, 2);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void residentParcelsOutlastTheirLeader(boolean inACheckpoint) {
    Stage.play(
        new Layout(3, 2, 9, new Settings(Stage.RETENTION, 64 << 10, 8)),
        stage -> {
          String sender = stage.keyOn(0, "relay");
          List<String> hearers =
              IntStream.range(1, 9).mapToObj(shard -> stage.keyOn(shard, "relay")).toList();
          List<Request> emits = hearers.stream().map(to -> emit(stage, sender, to, 0)).toList();
          Network.Trap lost = stage.network.trap(frame -> frame.kind() == Frames.Kind.PARCEL);
          stage.leader(0).submit(emits, answers -> {});
          stage.await(() -> lost.caught().size() >= hearers.size());
          if (inACheckpoint) {
            writeUntilACheckpoint(stage);
            assertThat(storedAsResident(stage)).hasSameSizeAs(hearers);
            assertThat(stage.storedRows(0, Table.OUTBOX)).isZero();
          }

          stage.blackout();
          lost.open();
          stage.finish();
          hearers.forEach(hearer -> assertHeard(stage, sender, hearer, 1));
        });
  }

  @Test
  void aSilentReceiversParcelsSpillAndComeInOrderFromLaterLeaders() {
    Stage.play(
        3,
        stage -> {
          String sender = stage.keyOn(0, "relay");
          String silent = stage.keyOn(1, "relay");
          String prompt = stage.keyOn(2, "relay");
          Network.Trap lost = stage.trap(0, 1, Lane.EVENTS);
          for (int i = 1; i <= 200; i++) {
            int padding = i % 7 == 0 ? 2000 : 0;
            stage.client.askOk(emit(stage, sender, silent, padding));
            stage.client.askOk(emit(stage, sender, prompt, padding));
            if (i % 45 == 0) {
              stage.blackout();
            }
          }

          FinalState.awaitCheckpoints(stage.cluster);
          assertThat(stage.storedRows(0, Table.OUTBOX)).isEqualTo(200);

          lost.open();
          stage.finish();
          assertHeard(stage, sender, silent, 200);
          assertHeard(stage, sender, prompt, 200);
        });
  }

  private static Request emit(Stage stage, String sender, String to, int padding) {
    return stage.client.call("relay", sender, new Relay.Emit(to, 1, Flaw.NONE, padding));
  }

  /** An idle shard would take one only after its parcels had spilled. */
  private static void writeUntilACheckpoint(Stage stage) {
    SimStorage disk = stage.leader(0).disk();
    long applied = stage.cluster.leaders().get(stage.id(0)).applied();
    while (disk.position(stage.id(0)).index() < applied) {
      Tape.Append large = new Tape.Append(1, false, Flaw.NONE, Lab.padding(20_000));
      stage.call("tape", stage.keyOn(0, "tape"), large);
    }
  }

  private static List<Envelope> storedAsResident(Stage stage) {
    List<Envelope> messages = new ArrayList<>();
    Store store = stage.leader(0).disk().copyOfStore(stage.id(0));
    Outbox.forEachResident(new Rows(new CommittedState(store)), messages::add);
    return messages;
  }

  private static void assertHeard(Stage stage, String sender, String hearer, int events) {
    assertThat(stage.client.state("relay", hearer, Relay.class))
        .isEqualTo(new Relay(Map.of(), Map.of(sender, events), List.of()));
  }
}
