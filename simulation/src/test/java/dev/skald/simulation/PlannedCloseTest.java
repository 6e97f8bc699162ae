package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Lab;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leader that makes way on purpose knows what became of each call, and says so. */
class PlannedCloseTest {
  private static final int CALLS = 100;

  @Test
  void aSplitLeavesNoCallWithoutAKeyInDoubt() {
    Stage.play(
        layout(),
        1,
        stage -> {
          new Reshaper(stage.cluster).split(stage.cluster.topology().shards().getFirst());
          sendBatchesUntil(stage, () -> stage.cluster.topology().shards().size() == 2);
        });
  }

  @Test
  void aHandOverLeavesNoCallWithoutAKeyInDoubt() {
    Stage.play(
        layout(),
        stage -> {
          Node first = stage.leader(0);
          new Reshaper(stage.cluster).tell("lead-nothing", first);
          sendBatchesUntil(
              stage,
              () ->
                  stage.cluster.leaders().values().stream()
                      .anyMatch(shard -> shard.leader() != first.index()));
        });
  }

  private static Layout layout() {
    return new Layout(3, 2, 1, Settings.DEFAULT);
  }

  /** Each batch fills several log entries, so one is always part done. */
  private static void sendBatchesUntil(Stage stage, BooleanSupplier changed) {
    var large = new Tape.Append(1, false, Flaw.NONE, Lab.padding(60_000));
    List<Request> batch =
        IntStream.range(0, CALLS)
            .<Request>mapToObj(i -> Client.call("tape", "tape" + i, large, ""))
            .toList();
    int[] applied = new int[CALLS];
    for (int round = 0; round < 500 && !changed.getAsBoolean(); round++) {
      List<Response> answers = new ArrayList<>();
      stage.cluster.node(0).submit(batch, answers::addAll);
      assertThat(stage.time.runUntil(() -> !answers.isEmpty(), 60_000)).isTrue();
      assertThat(answers).extracting(Response::status).isSubsetOf(200, 429);
      for (int i = 0; i < CALLS; i++) {
        applied[i] += answers.get(i).status() == 200 ? 1 : 0;
      }
    }
    assertThat(changed.getAsBoolean()).isTrue();
    for (int i = 0; i < CALLS; i++) {
      assertThat(stage.marks("tape" + i)).hasSize(applied[i]);
    }
  }
}
