package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.memory.Budget;
import dev.skald.core.memory.Use;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Relay;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many shards, each of whose turns is large beside the node's heap, as at the least memory. */
class SmallHeapTest {
  private static final int SHARDS = 24;
  private static final int HEARERS = 6;
  private static final int EVENT_BYTES = 40_000;

  /** A turn's four events, with what the same round adds as they spill and reach the journal. */
  private static final int ITEM_BYTES = 10 * EVENT_BYTES;

  private static final Layout LAYOUT =
      new Layout(3, 2, SHARDS, withHeap(new Settings(Stage.RETENTION, 256 << 10, 8), 4 << 20));

  private int accepted;

  private static Settings withHeap(Settings usual, long bytes) {
    return new Settings(
        usual.retention(),
        usual.checkpointBytes(),
        usual.queueWindow(),
        usual.eraseWithin(),
        usual.cacheBytes(),
        usual.replicas(),
        bytes);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void everyBudgetHoldsAndEveryEventArrivesThoughANodeDiesAndCatchesUp(long seed) {
    Stage.play(
        LAYOUT,
        seed,
        stage -> {
          List<String> relays =
              IntStream.range(0, SHARDS).mapToObj(shard -> stage.keyOn(shard, "relay")).toList();
          for (int from = 0; from < SHARDS; from++) {
            for (int i = 0; i < HEARERS; i++) {
              Relay.Emit emit =
                  new Relay.Emit(relays.get((from + i) % SHARDS), 4, Flaw.NONE, EVENT_BYTES);
              submitUntilAccepted(stage, stage.client.call("relay", relays.get(from), emit));
            }
          }
          stage.time.runUntil(() -> withinBudgets(stage) && accepted > 10, 60_000);
          stage.cluster.node(2).crash();
          stage.time.runUntil(() -> withinBudgets(stage) && accepted == SHARDS * HEARERS, 120_000);
          stage.cluster.node(2).start();
          stage.time.runUntil(() -> withinBudgets(stage) && stage.cluster.healthy(), 120_000);
          stage.finish();

          for (String key : relays) {
            Relay relay = stage.client.state("relay", key, Relay.class);
            assertThat(relay.wrong()).isEmpty();
            assertThat(relay.heard().values()).hasSize(HEARERS).containsOnly(4);
          }
          for (Node node : stage.cluster.nodes()) {
            for (Use use : EnumSet.complementOf(EnumSet.of(Use.RECORDS, Use.KEPT_ENTRIES))) {
              stage.await(() -> node.host().budgets().of(use).used() == 0);
            }
          }
        });
  }

  private void submitUntilAccepted(Stage stage, Request request) {
    stage
        .cluster
        .node(0)
        .submit(
            List.of(request),
            answers -> {
              if (answers.getFirst().code() == ResultCode.OK) {
                accepted++;
              } else {
                stage.time.afterMillis(100, () -> submitUntilAccepted(stage, request));
              }
            });
  }

  private static boolean withinBudgets(Stage stage) {
    for (Node node : stage.cluster.nodes()) {
      for (Use use : node.up() ? Use.values() : new Use[0]) {
        Budget budget = node.host().budgets().of(use);
        long beyond =
            switch (use) {
              case APPLIED_BATCHES ->
                  budget.limit() / 3; // Leaders apply all that they have proposed.
              case UNCOMMITTED_BATCHES -> budget.limit(); // Parcels count twice once they spill.
              case LOG_READS, UNAPPLIED_ENTRIES -> 2 << 20; // The size of an append.
              default -> 0;
            };
        if (budget.used() > budget.limit() + ITEM_BYTES + beyond) {
          throw new AssertionError(node + " holds " + budget.used() + " of " + use);
        }
      }
    }
    return true;
  }
}
