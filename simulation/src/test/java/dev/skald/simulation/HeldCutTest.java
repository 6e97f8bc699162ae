package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.backup.Backup;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.request.Request;
import dev.skald.model.wire.Format;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Backups of a cluster that still writes format 5. */
class HeldCutTest {
  private static final int SHARDS = 6;

  @Test
  void aClientsWritesAreKeptOnlyInTheirOrder() {
    play(
        SHARDS,
        stage -> {
          List<String> tapes =
              IntStream.range(0, SHARDS).mapToObj(i -> stage.keyOn(i, "tape")).toList();
          writeInTurn(stage, tapes, 1);
          stage.time.runFor(300);

          Snapshot backup = backUpShardByShard(stage);

          Cluster restored = restore(stage, backup);
          List<Integer> marks =
              new Client(restored)
                  .states("tape", tapes, Tape.class).stream()
                      .flatMap(tape -> tape.marks().stream())
                      .sorted()
                      .toList();
          assertThat(marks).isNotEmpty().isEqualTo(Stage.upTo(marks.size()));
        });
  }

  @Test
  void aShardGoesOnByItselfIfTheBackupIsSlowAndThatAttemptFails() {
    play(2, stage -> assertSpoiltAfterTheFirstCut(stage, tape -> stage.append(tape, 1, 1)));
  }

  @Test
  void anAttemptFailsIfANewLeaderMayHaveAnsweredClients() {
    play(
        2,
        stage ->
            assertSpoiltAfterTheFirstCut(
                stage,
                tape -> {
                  stage.leader(0).pause();
                  stage.append(tape, 1, 1);
                  stage.cluster.nodes().forEach(Node::resume);
                }));
  }

  @Test
  void aLeaderPutsOffAHandOverUntilTheCutThatItExpects() {
    play(
        2,
        stage -> {
          Node leader = stage.leader(1);
          Backup backup =
              backupThatTells(
                  stage,
                  first -> {
                    if (first instanceof Request.Cut && first.number() > 0) {
                      stage.client.askOk(
                          new Request.Cluster("lead-nothing", leader.toString(), new byte[0]));
                      stage.time.runFor(3000);
                    }
                  });

          assertThatCode(backup::cut).doesNotThrowAnyException();
          stage.time.runFor(1000);
          assertThat(stage.leader(1)).isNotSameAs(leader);
        });
  }

  private static void play(int shards, Consumer<Stage> script) {
    Stage.playInFormat(Format.oldestWritten(), shards, script);
  }

  /** Asking all at once would leave a client no time to write between two shards' cuts. */
  private static Snapshot backUpShardByShard(Stage stage) {
    try {
      return new Snapshot.Taker(stage.cluster) {
        @Override
        public List<Backup.Reached> ask(List<Request.OfCut> requests) throws IOException {
          List<Backup.Reached> answers = new ArrayList<>();
          for (Request.OfCut request : requests) {
            answers.addAll(super.ask(List.of(request)));
          }
          return answers;
        }
      }.take();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Cluster restore(Stage stage, Snapshot backup) {
    Cluster restored = new Cluster(stage.cluster.app(), stage.cluster.layout(), 1, null, backup);
    restored.time().runUntil(restored::healthy, 60_000);
    return restored;
  }

  /** {@code meanwhile} is given a tape on the shard that has cut. */
  private static void assertSpoiltAfterTheFirstCut(Stage stage, Consumer<String> meanwhile) {
    Backup interrupted =
        backupThatTells(
            stage,
            first -> {
              if (first instanceof Request.Cut && first.number() > 0) {
                stage.client.askOk(first);
                meanwhile.accept(stage.keyOn(0, "tape"));
              }
            });
    assertThatThrownBy(interrupted::cut).hasMessageContaining("Shard 0 went on before");
    stage.finish();
  }

  /** {@code before} is given the first request of each round. */
  private static Backup backupThatTells(Stage stage, Consumer<Request.OfCut> before) {
    Snapshot.Taker taker = new Snapshot.Taker(stage.cluster);
    return new Backup(
        new Backup.Cluster() {
          @Override
          public List<Backup.Reached> ask(List<Request.OfCut> requests) throws IOException {
            before.accept(requests.getFirst());
            return taker.ask(requests);
          }

          @Override
          public Optional<ShardCut> describe(int node, int shard, long number) throws IOException {
            return taker.describe(node, shard, number);
          }

          @Override
          public void sleep(long millis) {
            taker.sleep(millis);
          }

          @Override
          public long millis() {
            return taker.millis();
          }
        });
  }

  /** Each mark is sent once the one before has been answered, and to the shard before. */
  private static void writeInTurn(Stage stage, List<String> tapes, int mark) {
    String tape = tapes.get(Math.floorMod(-mark, tapes.size()));
    stage.client.persist(
        stage.client.call("tape", tape, new Tape.Append(mark, false, Flaw.NONE, "")),
        answer -> writeInTurn(stage, tapes, mark + 1));
  }
}
