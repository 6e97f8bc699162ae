package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import org.junit.jupiter.api.Test;

/** What a Kafka sink is told of its history, when it starts after a loss of writes. */
class SinkNotesTest {
  private static final Layout TRIO = new Layout(3, 1, 1, new Settings(Stage.RETENTION, 4 << 10, 8));

  @Test
  void aSinkWhoseNoteIsLostIsNotTakenForANewOne() {
    Stage.play(
        TRIO,
        1,
        stage -> {
          Client client = stage.client;
          stage.world.awaitHealth();
          HistoriesTest.lose(
              stage,
              () -> {
                ask(client, "note-sink", "s", "old");
                ask(client, "note-sink", "stopped", "old");
              });

          assertThat(ask(client, "note-sink", "s", "new")).isNotEqualTo("new");
          ask(client, "forget-sink", "s", "new");
          assertThat(ask(client, "note-sink", "s", "newer")).isEqualTo("new");
          endRecovery(client);
          assertThat(ask(client, "note-sink", "s", "new")).isEqualTo("new");
          assertThat(ask(client, "note-sink", "stopped", "new")).isNotEqualTo("new");
          ask(client, "forget-sink", "stopped", "new");
          assertThat(ask(client, "note-sink", "stopped", "new")).isEqualTo("new");
        });
  }

  @Test
  void aNoteOutlastsARestoreAndItsRecovery() {
    Stage.play(
        TRIO,
        1,
        stage -> {
          ask(stage.client, "note-sink", "s", "old");

          Client restored =
              new Client(new Cluster(stage.cluster.app(), TRIO, 1, null, stage.backUp()));
          endRecovery(restored);

          assertThat(ask(restored, "note-sink", "s", "new")).isEqualTo("old");
          assertThat(ask(restored, "note-sink", "younger", "new")).isNotEqualTo("new");
        });
  }

  private static void endRecovery(Client client) {
    client.askOk(new Request.ReleaseCalls(0, true));
    client.askOk(new Request.EndRecovery(0, 0, false));
  }

  private static String ask(Client client, String verb, String sink, String history) {
    return client
        .askOk(new Request.Cluster(verb, sink, history.getBytes(UTF_8)))
        .path("history")
        .asString("");
  }
}
