package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.shard.ShardStatus;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Tape;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the rest of a cluster sees when a node goes, and how the node takes up its work again. */
class ReturnTest {
  private static final Settings SETTINGS = new Settings(Stage.RETENTION, 4 << 10, 8);

  /** Half the nodes hold no replica of a given shard, and so see none of its election. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyNodeSoonFindsTheNextLeader(boolean connectionsBreak) {
    Stage.play(
        new Layout(6, 2, 36, SETTINGS),
        stage -> {
          stage.time.runFor(3000);
          Node victim = stage.leader(0);
          victim.losePower();
          long died = stage.time.micros();
          List<Long> answeredAt = new ArrayList<>();
          for (Node node : stage.others(victim)) {
            // Each attempt to connect is refused.
            for (int millis = 1; connectionsBreak && millis < 4000; millis += 100) {
              stage.time.afterMillis(millis, () -> node.suspect(victim.index()));
            }
            for (int shard = 0; shard < 36; shard++) {
              Tape.Append append = new Tape.Append(1, false, Flaw.NONE, "");
              Request call = stage.client.call("tape", stage.keyOn(shard, "tape"), append);
              node.submit(
                  List.of(call),
                  answers -> {
                    if (answers.getFirst().status() == 200) {
                      answeredAt.add(stage.time.micros() - died);
                    }
                  });
            }
          }
          stage.time.runFor(5000);

          long limit = connectionsBreak ? 400_000 : 1_400_000;
          assertThat(answeredAt).hasSize(5 * 36).allMatch(micros -> micros < limit);
        });
  }

  @Test
  void anEmptyNodeTakesOneSnapshotAtATimeAndThenItsShardsOneByOne() {
    Stage.play(
        new Layout(3, 2, 9, SETTINGS),
        stage -> {
          for (int shard = 0; shard < 3; shard++) {
            stage.append(stage.keyOn(shard, "tape"), 1, 800); // More than is retained.
          }
          Node node = stage.cluster.node(0);
          node.losePower();
          node.disk().wipe();
          node.start();

          int looksAtSnapshots = 0;
          List<Long> gainedAt = new ArrayList<>();
          for (int look = 0; look < 20_000 && gainedAt.size() < 3; look++) {
            stage.time.runFor(1);
            List<ShardStatus> replicas = stage.cluster.status(node);
            long fetching =
                replicas.stream().filter(r -> r.activity().contains("snapshot")).count();
            assertThat(fetching).isLessThan(2);
            looksAtSnapshots += (int) fetching;
            if (node.host().leading() > gainedAt.size()) {
              assertThat(replicas).allMatch(ShardStatus::caughtUp);
              gainedAt.add(stage.time.micros());
            }
          }

          assertThat(looksAtSnapshots).isPositive();
          assertThat(gainedAt).hasSize(3);
          // It is idle. LeadingUnderLoadTest has a node that must prove its room.
          assertThat(gainedAt.get(1) - gainedAt.get(0)).isGreaterThan(200_000);
          assertThat(gainedAt.get(2) - gainedAt.get(1)).isGreaterThan(200_000);
        });
  }
}
