package dev.skald.simulation;

import static java.util.Collections.disjoint;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.backup.Backup;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.Announcement;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.json.Json;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.lab.Trip;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.SpreadLoad;
import dev.skald.simulation.load.WritesInTurn;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A backup shows one moment to clients too, whose causes pass outside the cluster. */
class BackupMomentTest {
  private static final int SHARDS = 6;

  /** Some of its shards share no node. */
  private static final Layout WIDE = new Layout(9, 1, 9, Settings.DEFAULT);

  @Test
  void aClientsWritesAreKeptOnlyInTheirOrder() {
    Stage.play(SHARDS, stage -> assertKeepsOrder(stage, new Snapshot.Taker(stage.cluster)));
  }

  @Test
  void soTheyAreWhenRightClocksDifferAsFarAsTheyMay() {
    Stage.play(
        WIDE,
        stage -> {
          List<Integer> slow = stage.cluster.topology().shardOf(0).nodes();
          stage.cluster.nodes().forEach(n -> n.setClockError(slow.contains(n.index()) ? -10 : 10));
          assertKeepsOrder(stage, new Snapshot.Taker(stage.cluster));
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, -700, 700, 3_600_000})
  void soTheyAreWithOneWrongClockEvenIfANodeIsDown(long error) {
    for (boolean down : List.of(false, true)) {
      Stage.play(
          SHARDS,
          stage -> {
            stage.cluster.node(0).setClockError(error);
            if (down) {
              stage.cluster.node(1).crash();
            }
            stage.time.runFor(5000);
            assertKeepsOrder(stage, new Snapshot.Taker(stage.cluster));
          });
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, -500, 500, 3_600_000})
  void soTheyAreIfEveryClockOfAShardIsWrong(long error) {
    Stage.play(
        WIDE,
        stage -> {
          List<Integer> trio = stage.cluster.topology().shards().getLast().nodes();
          trio.forEach(node -> stage.cluster.node(node).setClockError(error));
          stage.time.runFor(5000);
          assertKeepsOrder(stage, new Snapshot.Taker(stage.cluster));
        });
  }

  @Test
  void aCutThatALeaderSleepsThroughIsNoBackup() {
    Stage.play(
        WIDE,
        stage -> {
          Node sleeper = stage.leader(1);
          Snapshot.Taker taker =
              onceArmed(
                  stage,
                  cut -> {
                    stage.time.runFor(cut - stage.time.trueMillis() - 120);
                    sleeper.suspend(250);
                  });

          assertThatThrownBy(taker::take).isInstanceOf(IOException.class);
          assertKeepsOrder(stage, new Snapshot.Taker(stage.cluster));
        });
  }

  @Test
  void soTheyAreIfAShardIsArmedTooLate() {
    Stage.play(
        SHARDS,
        stage ->
            assertKeepsOrder(
                stage,
                new Snapshot.Taker(stage.cluster) {
                  private boolean late = true;

                  @Override
                  public List<Backup.Timed> ask(List<Request.OfCut> requests) throws IOException {
                    if (late && requests.getFirst() instanceof Request.Arm) {
                      late = false;
                      for (Request.OfCut request : requests) {
                        stage.time.runFor(200);
                        stage.client.ask(request);
                      }
                    }
                    return super.ask(requests);
                  }
                }));
  }

  /** As happens at a node that has yet to hear of the new format, or for want of a leader. */
  @Test
  void soTheyAreIfOneShardsArmingIsRefused() {
    Stage.play(
        SHARDS,
        stage ->
            assertKeepsOrder(
                stage,
                new Snapshot.Taker(stage.cluster) {
                  private boolean refuses = true;

                  @Override
                  public List<Backup.Timed> ask(List<Request.OfCut> requests) throws IOException {
                    if (refuses && requests.getFirst() instanceof Request.Arm) {
                      refuses = false;
                      super.ask(requests.subList(1, requests.size()));
                      throw new IOException("n1 answered 429");
                    }
                    return super.ask(requests);
                  }
                }));
  }

  @Test
  void aShardThatStandsStillAtTheCutDelaysOnlyTheBackup() {
    Stage.play(
        WIDE,
        stage -> {
          List<Integer> frozen = stage.cluster.topology().shardOf(0).nodes();
          List<String> elsewhere =
              IntStream.range(0, WIDE.shards())
                  .filter(i -> disjoint(stage.cluster.topology().shards().get(i).nodes(), frozen))
                  .mapToObj(i -> stage.keyOn(i, "tape"))
                  .toList();
          List<WritesInTurn> late = new ArrayList<>();

          Snapshot backup =
              take(
                  onceArmed(
                      stage,
                      cut -> {
                        frozen.forEach(node -> stage.cluster.node(node).pause());
                        stage.time.runFor(cut - stage.time.trueMillis() + 40);
                        Node gateway =
                            stage.leader(
                                stage
                                    .cluster
                                    .topology()
                                    .ordinalOf(new Address("tape", elsewhere.getFirst()).hash()));
                        for (String tape : elsewhere) {
                          long began = stage.time.micros();
                          stage.cluster.ask(
                              gateway, stage.client.call("tape", tape, new Tape.Peek()));
                          assertThat(stage.time.micros() - began).isLessThan(50_000);
                        }
                        for (int i = 0; i < 10; i++) {
                          late.add(
                              new WritesInTurn(
                                  stage.client,
                                  List.of(stage.keyOn(0, "tape"), stage.client.newName("tape"))));
                        }
                        stage.time.afterMillis(
                            12_000, () -> stage.cluster.nodes().forEach(Node::resume));
                      }));

          Client restored = new Client(restore(stage, backup));
          late.forEach(writer -> assertThat(writer.auditIn(restored)).isZero());
        });
  }

  @Test
  void aRequestThatWaitedForALeaderAcrossTheCutComesAfterIt() {
    Stage.play(
        2,
        stage -> {
          Node leader = stage.leader(1);
          String tape = stage.keyOn(1, "tape");
          Request write = stage.client.call("tape", tape, new Tape.Append(1, false, Flaw.NONE, ""));
          Snapshot backup =
              take(
                  onceArmed(
                      stage,
                      cut -> {
                        stage.time.runFor(cut - stage.time.trueMillis() - 5);
                        leader.pause();
                        stage.time.runFor(50);
                        stage.time.afterMillis(50, leader::resume);
                        stage.cluster.ask(stage.others(leader).getFirst(), write);
                      }));

          assertThat(stage.marks(tape)).containsExactly(1);
          assertThat(new Client(restore(stage, backup)).state("tape", tape, Tape.class).marks())
              .isEmpty();
        });
  }

  @Test
  void theNextLeaderTakesTheCutThatTheLastWasArmedWith() {
    Stage.play(
        SHARDS,
        stage -> assertKeepsOrder(stage, onceArmed(stage, cut -> stage.leader(2).losePower())));
  }

  /** A slow answer puts the cut's time well after the moment that the windows name. */
  @ParameterizedTest
  @ValueSource(longs = {200, 900, 3000})
  void aShardThatLostItsWindowCutsAtTheSameMomentAsTheOthers(long slowMillis) {
    Stage.play(
        2,
        stage ->
            assertKeepsOrder(
                stage,
                new Snapshot.Taker(stage.cluster) {
                  private boolean troubled = true;

                  @Override
                  public List<Backup.Timed> ask(List<Request.OfCut> requests) throws IOException {
                    List<Backup.Timed> answers = super.ask(requests);
                    if (troubled && requests.getFirst() instanceof Request.Arm) {
                      troubled = false;
                      stage.leader(1).crash();
                    }
                    return troubled ? slowly(answers) : answers;
                  }

                  // A long notice leaves time for an election.
                  private List<Backup.Timed> slowly(List<Backup.Timed> answers) {
                    stage.time.runFor(1000);
                    return answers.stream().map(each -> fastBy(each, slowMillis)).toList();
                  }

                  @Override
                  public Snapshot take() throws IOException {
                    try {
                      return super.take();
                    } catch (IOException refused) {
                      assertThat(slowMillis).isGreaterThan(2000);
                      return super.take();
                    }
                  }
                }));
  }

  private static Backup.Timed fastBy(Backup.Timed answer, long millis) {
    Backup.Reached at = answer.reached();
    Backup.Times was = at.times();
    Backup.Times times = new Backup.Times(was.now() + millis, was.cut(), was.armed(), was.stamp());
    return new Backup.Timed(
        answer.askedAt(),
        answer.heardAt(),
        new Backup.Reached(at.number(), at.shard(), at.end(), at.node(), times, at.spares()));
  }

  @Test
  void aCutIsNoBackupIfItsLeaderWakesAfterItAndDiesWithOneMoreBatch() {
    Stage.play(
        2,
        stage -> {
          Node sleeper = stage.leader(1);
          String tape = stage.keyOn(1, "tape");
          Request write = stage.client.call("tape", tape, new Tape.Append(1, false, Flaw.NONE, ""));
          Snapshot.Taker taker =
              onceArmed(
                  stage,
                  cut -> {
                    stage.time.runFor(cut - stage.time.trueMillis() - 50);
                    stage.network.trap(
                        frame -> frame.to() == sleeper.index() && frame.from() != frame.to());
                    sleeper.suspend(150);
                    sleeper.submit(List.of(write), answers -> {});
                    stage.time.runFor(10);
                    sleeper.crash();
                  });

          assertThatThrownBy(taker::take).hasMessageContaining("could not vouch");
          assertThat(stage.marks(tape)).containsExactly(1);
        });
  }

  @Test
  void otherReplicasStandInForThoseThatDieOrMoveAwayAfterTheCut() {
    Stage.play(
        WIDE,
        1,
        stage ->
            assertKeepsOrder(
                stage,
                new Snapshot.Taker(stage.cluster) {
                  @Override
                  protected void beforeCopying(List<ShardCut> cuts) {
                    int drained = cuts.getLast().node();
                    new Reshaper(stage.cluster).tell("drain", stage.cluster.node(drained));
                    stage.await(() -> stage.cluster.topology().shardsOn(drained).isEmpty());
                    stage.cluster.node(cuts.getFirst().node()).losePower();
                  }
                }));
  }

  @Test
  void backupsThatComeBetweenLeaveASlowOneItsCut() {
    Stage.play(
        2,
        stage ->
            assertKeepsOrder(
                stage,
                new Snapshot.Taker(stage.cluster) {
                  @Override
                  protected void beforeCopying(List<ShardCut> cuts) {
                    for (int others = 0; others < 4; others++) {
                      assertThat(stage.backUp().disagreement()).isEmpty();
                    }
                  }
                }));
  }

  @Test
  void noMomentOfASplitOrOfALeadersDeathSpoilsTheCut() {
    for (int offset = -12; offset <= 12; offset += 2) {
      int millis = offset;
      Stage.play(
          new Layout(3, 1, 2, Settings.DEFAULT),
          1,
          stage -> {
            Node leader = stage.leader(1);
            take(
                onceArmed(
                    stage,
                    cut ->
                        stage.time.afterMillis(
                            cut + millis - stage.time.trueMillis(), leader::losePower)));
            leader.start();
            stage.world.awaitHealth();

            Runnable split =
                () -> new Reshaper(stage.cluster).split(stage.cluster.topology().shardOf(0));
            Snapshot backup =
                take(
                    onceArmed(
                        stage,
                        cut ->
                            stage.time.afterMillis(
                                cut + 5L * millis - 60 - stage.time.trueMillis(), split)));
            assertThat(backup.disagreement()).isEmpty();
          });
    }
  }

  @Test
  void bothHalvesTakeTheCutThatTheirWholeWasArmedWith() {
    Stage.play(
        SHARDS,
        stage ->
            assertKeepsOrder(
                stage,
                onceArmed(
                    stage,
                    cut -> {
                      split(stage, 1);
                      assertThat(stage.time.trueMillis()).isLessThan(cut);
                    })));
  }

  @Test
  void noShardsCutHasAChannelToAHalfThatSplitOffLater() {
    Stage.play(
        2,
        stage -> {
          List<String> accounts = new ArrayList<>();
          String trip = stage.keyOn(0, Trip.DIRECT.name());
          Snapshot backup =
              take(
                  onceArmed(
                      stage,
                      arm -> arm.hash() == stage.id(1) ? atOnce(arm) : arm,
                      BackupMomentTest::withNoDoubt,
                      cut -> {
                        stage.client.askOk(new Request.Cut(stage.id(1), cut));
                        stage.network.trap(frame -> frame.kind() == Frames.Kind.PARCEL);
                        split(stage, 1);
                        accounts.add(stage.keyOn(2, "account"));
                        assertThat(stage.time.trueMillis()).isLessThan(cut - 1000);
                        stage.startTrip(trip, accounts.getFirst());
                      }));

          Cluster restored = restore(stage, backup);
          Client client = new Client(restored);
          Trip again =
              Stage.trip(Trip.Leg.to(accounts.getFirst()), Trip.Leg.to(accounts.getFirst()));
          JsonNode end =
              client.askOk(Request.start(Trip.DIRECT.name(), trip, Json.write(again), 5000));
          assertThat(restored.topology().shards()).hasSize(2);
          assertThat(end.path("step").asString()).as("its call, which is held").isEqualTo("letter");
        });
  }

  @Test
  void sagasStayWholeUnderAnyClocks() {
    Stage.play(
        WIDE,
        stage -> {
          RandomGenerator random = stage.cluster.newRandom();
          SpreadLoad shop = new SpreadLoad(stage.client, stage.time, random, 40);
          stage.cluster.nodes().forEach(node -> node.setClockError(random.nextLong(-400, 400)));
          stage.time.runFor(3000);
          for (int backups = 0; backups < 2; backups++) {
            IntStream.range(0, 150).forEach(i -> stage.time.afterMillis(4L * i, shop::act));

            assertThat(stage.backUp().disagreement()).isEmpty();
            stage.time.runFor(2000);
          }
        });
  }

  @Test
  void aCutTakesFewRoundTripsHoweverManyShardsThereAre() {
    Stage.play(
        60,
        stage -> {
          List<Request> rounds = new ArrayList<>();
          take(
              new Snapshot.Taker(stage.cluster) {
                @Override
                public List<Backup.Timed> ask(List<Request.OfCut> requests) throws IOException {
                  rounds.add(requests.getFirst());
                  return super.ask(requests);
                }
              });

          assertThat(rounds).hasSizeLessThan(12);
        });
  }

  @Test
  void aDeployThatWasUnderWayIsNotInTheRestoredCluster() {
    Stage.play(
        1,
        stage -> {
          Manifest running = new Catalog(stage.cluster.app()).manifest();
          Manifest bare = new Manifest(running.format(), new TreeSet<>(), running.schema());
          byte[] word = Json.write(new Announcement(bare, true, false));
          stage.client.askOk(new Request.Cluster("announce", "", word));
          stage.time.runFor(3000);

          Client client = new Client(restore(stage, stage.backUp()));

          Request builds = new Request.Cluster("builds", "", new byte[0]);
          assertThat(client.askOk(builds).hasNonNull("next")).isFalse();
          client.askOk(client.call("tape", "t", new Tape.Append(1, false, Flaw.NONE, "")));
        });
  }

  private static Cluster restore(Stage stage, Snapshot backup) {
    Cluster restored = new Cluster(stage.cluster.app(), stage.cluster.layout(), 1, null, backup);
    restored.time().runUntil(restored::healthy, 60_000);
    return restored;
  }

  private static void assertKeepsOrder(Stage stage, Snapshot.Taker taker) {
    List<WritesInTurn> writers =
        Stream.generate(() -> new WritesInTurn(stage.client, tapesOnShardsInTurn(stage)))
            .limit(4)
            .toList();
    stage.await(() -> writers.getFirst().answered() > 0);
    int before = writers.getFirst().answered();

    Client restored = new Client(restore(stage, take(taker)));

    assertThat(writers.stream().map(writer -> writer.auditIn(restored)).toList().getFirst())
        .isGreaterThanOrEqualTo(before);
  }

  private static List<String> tapesOnShardsInTurn(Stage stage) {
    int shards = stage.cluster.topology().shards().size();
    return IntStream.range(0, 20 * shards).mapToObj(i -> stage.keyOn(i % shards, "tape")).toList();
  }

  private static Snapshot take(Snapshot.Taker taker) {
    try {
      return taker.take();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A slow first round makes the backup give some seconds' notice. {@code then} gets the cut. */
  private static Snapshot.Taker onceArmed(Stage stage, LongConsumer then) {
    return onceArmed(stage, arm -> arm, answer -> answer, then);
  }

  /** As if every clock of that shard were fast, the monotonic ones too. */
  private static Request.Arm atOnce(Request.Arm arm) {
    Request.Arm.Window window = new Request.Arm.Window(requireNonNull(arm.window()).run(), 0, 0);
    return new Request.Arm(arm.hash(), arm.number(), arm.cut(), window);
  }

  /** Such a shard would not know that it had cut early. */
  private static Backup.Timed withNoDoubt(Backup.Timed answer) {
    Backup.Stamp stamp = requireNonNull(answer.reached().times().stamp());
    Backup.Reached sure = answer.reached().with(new Backup.Stamp(stamp.run(), stamp.millis(), 0));
    return new Backup.Timed(answer.askedAt(), answer.heardAt(), sure);
  }

  private static Snapshot.Taker onceArmed(
      Stage stage,
      UnaryOperator<Request.Arm> change,
      UnaryOperator<Backup.Timed> heard,
      LongConsumer then) {
    return new Snapshot.Taker(stage.cluster) {
      private boolean first = true;

      @Override
      public List<Backup.Timed> ask(List<Request.OfCut> requests) throws IOException {
        stage.time.runFor(first ? 2000 : 0);
        first = false;
        List<Backup.Timed> answers =
            super.ask(
                requests.stream()
                    .map(each -> each instanceof Request.Arm arm ? change.apply(arm) : each)
                    .toList());
        if (requests.getFirst() instanceof Request.Arm arm) {
          armedWith = arm.cut();
        }
        return answers.stream().map(heard).toList();
      }

      private long armedWith;

      @Override
      public void sleep(long millis) {
        long end = millis() + millis;
        if (armedWith != 0) {
          then.accept(armedWith);
          armedWith = 0;
        }
        super.sleep(Math.max(0, end - millis()));
      }
    };
  }

  private static void split(Stage stage, int shard) {
    int before = stage.cluster.topology().shards().size();
    new Reshaper(stage.cluster).split(stage.cluster.topology().shards().get(shard));
    stage.await(() -> stage.cluster.topology().shards().size() > before);
    stage.time.runFor(500);
  }
}
