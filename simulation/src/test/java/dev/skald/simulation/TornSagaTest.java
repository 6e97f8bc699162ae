package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.simulation.lab.Trip;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testsupport.OpenBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A saga whose own shard loses writes, while the shard of its steps keeps them. */
class TornSagaTest {
  @Test
  void aRepeatOfALostSagaAppliesNoStepAgain() {
    Stage.play(
        new Layout(4, 1, 4, new Settings(Stage.RETENTION, 4 << 10, 8)),
        1,
        stage -> {
          String id = stage.keyOn(0, Trip.DIRECT.name());
          String account = stage.keyOn(2, "account");
          Runnable travel =
              () -> {
                stage.startTrip(id, account);
                stage.await(
                    () ->
                        stage.status(Trip.DIRECT, id).equals("completed")
                            || stage.report(Trip.DIRECT, id).has("decided"));
              };
          HistoriesTest.lose(stage, travel).start();
          stage.world.awaitHealth();
          stage.client.askOk(new Request.ReleaseCalls(0));

          travel.run();

          List<String> effects = stage.effects(account);
          OpenBug.expect(
              "giving up a node loses a saga but keeps its steps",
              () -> assertThat(effects).containsOnlyOnce("first"),
              () -> assertThat(effects).filteredOn("first"::equals).hasSize(2));
        });
  }
}
