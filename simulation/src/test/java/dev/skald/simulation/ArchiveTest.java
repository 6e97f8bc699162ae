package dev.skald.simulation;

import static dev.skald.simulation.lab.Flaw.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.archive.Chains;
import dev.skald.core.backup.Cuts;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.wire.Format;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.SpreadLoad;
import dev.skald.simulation.load.WritesInTurn;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The continuous archive, in orders of faults that its chains must or can't survive. */
class ArchiveTest {
  private static final Layout LAYOUT =
      new Layout(4, 1, 3, Settings.DEFAULT).with(ArchiveDrill.AMPLE_LOG);

  /** A cluster under checkouts, whose archive has a base. */
  private static final class Shop {
    final Stage stage;
    final ArchiveDrill drill;
    final Snapshot base;

    Shop(Stage stage) {
      this.stage = stage;
      drill = new ArchiveDrill(stage.cluster);
      sell(new SpreadLoad(stage.client, stage.time, stage.cluster.newRandom(), 12));
      stage.time.runFor(500);
      base = stage.backUp();
      drill.add(base);
      stage.time.runFor(2000);
    }

    private void sell(SpreadLoad load) {
      load.act();
      stage.time.afterMillis(150, () -> sell(load));
    }

    Chains chains() {
      return drill.archive().chainsFrom(base);
    }

    long lagMillis() {
      return stage.time.trueMillis() - chains().latest();
    }
  }

  private static void play(BiConsumer<Stage, Shop> script) {
    for (int seed = 1; seed <= 2; seed++) {
      Stage.play(LAYOUT, seed, stage -> script.accept(stage, new Shop(stage)));
    }
  }

  @Test
  void oneBaseServesEverySecondThroughSplitsMovesDeathsAndABlackout() {
    play(
        (stage, shop) -> {
          Reshaper reshaper = new Reshaper(stage.cluster);
          for (int shards = 4; shards <= 5; shards++) {
            int wanted = shards;
            reshaper.split(stage.cluster.topology().shards().getLast());
            stage.await(() -> stage.cluster.topology().shards().size() == wanted);
            stage.time.runFor(1500);
          }
          Node dead = stage.leader(1);
          dead.losePower();
          stage.time.runFor(3000);
          dead.start();
          stage.blackout();
          reshaper.tell("drain", stage.cluster.node(3));
          stage.await(() -> stage.cluster.topology().shardsOn(3).isEmpty());
          stage.time.runFor(3000);

          assertThat(shop.lagMillis()).isLessThan(3000);
          assertThat(shop.drill.audit()).isGreaterThan(10);
        });
  }

  @Test
  void restartsInTurnSplitsAndMovesAskForNoNewBase() {
    play(
        (stage, shop) -> {
          for (Node node : stage.cluster.nodes()) {
            node.crash();
            stage.time.runFor(2000);
            node.start();
            stage.time.runFor(2000);
          }
          Reshaper reshaper = new Reshaper(stage.cluster);
          reshaper.split(stage.cluster.topology().shards().getLast());
          stage.await(() -> stage.cluster.topology().shards().size() == 4);
          reshaper.tell("drain", stage.cluster.node(1));
          stage.await(() -> stage.cluster.topology().shardsOn(1).isEmpty());
          stage.time.runFor(3000);

          assertThat(shop.drill.claimed()).isGreaterThan(stage.time.trueMillis() - 3000);
        });
  }

  @Test
  void theLossOfEveryDiskLosesTheLastThreeSecondsAtMostAndKeepsAClientsOrder() {
    play(
        (stage, shop) -> {
          WritesInTurn writer = new WritesInTurn(stage.client, 60);
          stage.time.runFor(stage.cluster.newRandom().nextLong(500, 1500));
          int safe = writer.answered();
          stage.time.runFor(3000);
          stage.cluster.nodes().forEach(Node::losePower);

          Chains chains = shop.chains();
          Snapshot latest =
              shop.base.replayed(chains.replayPlansTo(chains.latest()), shop.drill.archive());
          Cluster restored = new Cluster(stage.cluster.app(), LAYOUT, 1, null, latest);
          restored.time().skip(60_000);
          restored.time().runUntil(restored::healthy, 60_000);

          assertThat(writer.auditIn(new Client(restored))).isGreaterThanOrEqualTo(safe);
        });
  }

  @Test
  void aNewLeaderCatchesUpThoughOtherCopiesWaitForItsCongestedNode() {
    play(
        (stage, shop) -> {
          for (Node node : stage.cluster.nodes()) {
            BackgroundWorkTest.congest(node);
            var unused = node.host().cuts().awaitPace(0, 96 << 20);
          }
          stage.leader(1).losePower();
          stage.time.runFor(5000);

          assertThat(shop.lagMillis()).isLessThan(3000);
        });
  }

  @Test
  void aBucketThatIsDownHoldsNoCommitBackAndLaterGetsWhatDeadLeadersOwedIt() {
    play(
        (stage, shop) -> {
          shop.drill.archive().goDown(10_000);
          stage.time.runFor(4000);
          stage.leader(0).crash();
          stage.append(stage.keyOn(0, "tape"), 1, 5);
          assertThat(shop.lagMillis()).isGreaterThan(4000);

          stage.time.runFor(8000);
          assertThat(shop.lagMillis()).isLessThan(3000);
          assertThat(shop.drill.audit()).isGreaterThan(10);
        });
  }

  @Test
  void aChainThatAnErasureBreaksGetsANewBase() {
    play(
        (stage, shop) -> {
          shop.drill.archive().goDown(70_000);
          stage.time.runFor(65_000); // Each replica takes a checkpoint.
          for (int pass = 0; pass < 2; pass++) {
            stage.cluster.nodes().forEach(node -> node.disk().eraseLog());
            stage.time.runFor(500);
          }
          stage.blackout();
          stage.time.runFor(6000);

          shop.drill.finish();

          assertThat(shop.lagMillis()).as("from the first base").isGreaterThan(60_000);
          assertThat(shop.drill.audit()).isPositive();
        });
  }

  @Test
  void aMissingObjectEndsTheChainAndARepeatedOneChangesNothing() {
    play(
        (stage, shop) -> {
          stage.time.runFor(4000);
          long latest = shop.chains().latest();
          var objects = shop.drill.archive().objects();
          List.copyOf(objects.entrySet())
              .forEach(each -> objects.put(each.getKey() + "x", each.getValue()));
          assertThat(shop.chains().latest()).isEqualTo(latest);

          objects.keySet().removeIf(name -> name.startsWith("%015d".formatted(latest - 2000)));
          assertThat(shop.chains().latest()).isLessThanOrEqualTo(latest - 3000);
          assertThat(shop.drill.audit()).isPositive();
        });
  }

  @Test
  void disksThatArePutBackLeaveTheFirstHistoryWholeAndClaimNoMoreUntilANewBase() {
    play(
        (stage, shop) -> {
          List<Node> nodes = stage.cluster.nodes();
          nodes.forEach(Node::crash);
          var copies = nodes.stream().map(node -> node.disk().copy()).toList();
          nodes.forEach(Node::start);
          stage.time.runFor(6000);
          nodes.forEach(Node::crash);
          stage.time.runFor(1000);
          long latest = shop.chains().latest();

          nodes.forEach(node -> node.disk().restore(copies.get(node.index())));
          nodes.forEach(Node::start);
          stage.time.runFor(6000);

          assertThat(shop.chains().latest()).isEqualTo(latest);
          assertThat(shop.drill.claimed()).isLessThanOrEqualTo(latest);
          assertThat(shop.drill.audit()).isGreaterThan(4);

          shop.drill.finish(); // A new base makes the second history restorable.
          assertThat(shop.drill.claimed()).isGreaterThan(latest);
        });
  }

  @Test
  void disksThatArePutBackBehindABackupClaimNothingAfterIt() {
    play(
        (stage, shop) -> {
          List<Node> nodes = stage.cluster.nodes();
          nodes.forEach(Node::crash);
          var copies = nodes.stream().map(node -> node.disk().copy()).toList();
          nodes.forEach(Node::start);
          stage.time.runFor(6000);
          Snapshot later = stage.backUp();
          shop.drill.add(later);
          nodes.forEach(Node::crash);
          stage.time.runFor(1000);

          nodes.forEach(node -> node.disk().restore(copies.get(node.index())));
          nodes.forEach(Node::start);
          stage.time.runFor(6000);

          assertThat(shop.drill.claimed())
              .isLessThanOrEqualTo(shop.drill.archive().chainsFrom(later).latest());
        });
  }

  @Test
  void aChainThatHasGoneElsewhereClaimsNoMoreUntilANewBase() {
    play(
        (stage, shop) -> {
          for (boolean away : List.of(true, false)) {
            for (Node node : stage.cluster.nodes()) {
              shop.drill.archive().divert(node, away);
              node.crash();
              stage.time.runFor(
                  2000); // So that no shard restarts whole, which needs a base anyway.
              node.start();
              stage.time.runFor(3000);
              assertThat(shop.drill.claimed()).isLessThanOrEqualTo(shop.chains().latest());
            }
          }

          shop.drill.finish();
          assertThat(shop.drill.claimed()).isGreaterThan(shop.chains().latest());
        });
  }

  @Test
  void aShardThatHasLostEveryReplicaHoldsTheClaimBack() {
    Stage.play(
        new Layout(6, 1, 2, Settings.DEFAULT).with(ArchiveDrill.AMPLE_LOG),
        stage -> {
          Shop shop = new Shop(stage);
          long before = shop.drill.claimed();
          assertThat(before).isGreaterThan(stage.time.trueMillis() - 3000);

          List<Integer> trio = stage.cluster.topology().shards().getLast().nodes();
          trio.forEach(node -> stage.cluster.node(node).losePower());
          stage.time.runFor(8000);

          assertThat(shop.drill.claimed()).isBetween(before, shop.chains().latest());
          shop.drill.forgetReports();
          assertThat(shop.drill.claimed()).isLessThanOrEqualTo(shop.chains().latest());
        });
  }

  /** Clients write to every shard in turn meanwhile. Gives the number of seconds on offer. */
  private static int assertKeepsOrder(Shop shop, Runnable meanwhile) {
    Stage stage = shop.stage;
    int shards = stage.cluster.topology().shards().size();
    long first = Cuts.secondOf(stage.time.trueMillis()) + 1000;
    List<WritesInTurn> writers = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      List<String> tapes =
          IntStream.range(0, 10 * shards).mapToObj(n -> stage.keyOn(n % shards, "tape")).toList();
      writers.add(new WritesInTurn(stage.client, tapes));
    }
    meanwhile.run();
    long last = stage.time.trueMillis();
    writers.forEach(WritesInTurn::stop);
    stage.time.runFor(3000);
    return assertInOrder(
        shop, first, last, restored -> writers.forEach(writer -> writer.auditIn(restored)));
  }

  private static int assertInOrder(Shop shop, long first, long last, Consumer<Client> audit) {
    Chains chains = shop.chains();
    assertThat(chains.inOrderUpTo(shop.drill.claimed())).isEqualTo(shop.drill.claimed());
    int offered = 0;
    for (long second = first; second <= last; second += 1000) {
      if (chains.inOrderUpTo(second) == second) {
        audit.accept(restore(shop, chains, second));
        offered++;
      }
    }
    return offered;
  }

  private static Client restore(Shop shop, Chains chains, long second) {
    Snapshot then = shop.base.replayed(chains.replayPlansTo(second), shop.drill.archive());
    Cluster old = shop.stage.cluster;
    Cluster restored = new Cluster(old.app(), old.layout(), 1, null, then);
    restored.time().skip(60_000);
    restored.time().runUntil(restored::healthy, 60_000);
    return new Client(restored);
  }

  /** Gives the nodes of the second shard, which shares none with the first. */
  private static void playTrios(BiConsumer<Shop, List<Node>> script) {
    playTrios(Format.newest(), script);
  }

  private static void playTrios(int format, BiConsumer<Shop, List<Node>> script) {
    Stage.playInFormat(
        format,
        new Layout(6, 1, 2, Settings.DEFAULT).with(ArchiveDrill.AMPLE_LOG),
        stage -> {
          List<Integer> trio = stage.cluster.topology().shards().getLast().nodes();
          script.accept(new Shop(stage), trio.stream().map(stage.cluster::node).toList());
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {-180, -600, 700})
  void whileNoDoubtCanBeStoredEverySecondKeepsOrder(long error) {
    playTrios(
        Format.oldestWritten(),
        (shop, trio) -> {
          trio.getLast().crash();
          shop.stage.time.runFor(5000);
          trio.getFirst().setClockError(error);
          shop.stage.time.runFor(2000);

          assertThat(assertKeepsOrder(shop, () -> shop.stage.time.runFor(4000)))
              .isGreaterThanOrEqualTo(2);
        });
  }

  @Test
  void everySecondKeepsOrderWhenRightClocksDifferAsFarAsTheyMay() {
    playTrios(
        (shop, trio) -> {
          shop.stage.cluster.nodes().forEach(n -> n.setClockError(trio.contains(n) ? 10 : -10));
          shop.stage.time.runFor(2000);
          assertThat(assertKeepsOrder(shop, () -> shop.stage.time.runFor(4000))).isEqualTo(4);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "50, false, 2",
    "-50, false, 2",
    "200, false, 0",
    "700, false, 0",
    "-600, false, 0",
    "700, true, 2",
    "-600, true, 2",
    "3600000, true, 2",
    "-3600000, true, 2"
  })
  void oneWrongClockOfTwoNeitherReordersASecondNorHoldsWritesBack(
      long error, boolean outvoted, int leastOffered) {
    playTrios(
        (shop, trio) -> {
          Stage stage = shop.stage;
          List<Node> nodes = new ArrayList<>(trio);
          Collections.shuffle(nodes, stage.cluster.newRandom());
          nodes.getFirst().setClockError(outvoted ? error : 0);
          stage.time.runFor(6000);
          nodes.getLast().crash();
          stage.time.runFor(5000);
          nodes.getFirst().setClockError(error);
          stage.time.runFor(2000);

          for (int i = 0; i < 40; i++) {
            long began = stage.time.micros();
            String tape = stage.keyOn(i % 2, "tape");
            Request write = stage.client.call("tape", tape, new Tape.Append(1, false, NONE, ""));
            stage.cluster.ask(stage.leader(i % 2), write);
            assertThat(stage.time.micros() - began).isLessThan(110_000);
            stage.time.runFor(25);
          }
          assertThat(assertKeepsOrder(shop, () -> stage.time.runFor(2000)))
              .isGreaterThanOrEqualTo(leastOffered);

          nodes.getLast().start();
          stage.time.runFor(6000);
          assertThat(shop.drill.claimed()).isGreaterThan(stage.time.trueMillis() - 3000);
        });
  }

  @ParameterizedTest
  @CsvSource({"1, 200", "3, 200", "120, 200", "120, 250", "120, 600"})
  void aSecondThatALeaderSleepsThroughIsNotOfferedOutOfOrder(long millisBefore, long millis) {
    playTrios(
        (shop, trio) -> {
          Stage stage = shop.stage;
          Node sleeper = stage.leader(1);
          long cut = Cuts.secondOf(stage.time.trueMillis()) + 2000;
          List<String> tapes = List.of(stage.keyOn(0, "tape"), stage.keyOn(1, "tape"));
          Request later =
              stage.client.call("tape", tapes.getLast(), new Tape.Append(2, false, NONE, ""));
          Request first =
              stage.client.call("tape", tapes.getFirst(), new Tape.Append(1, false, NONE, ""));
          // With this one's batch on its way, the later write may join the batch that ends in the
          // cut.
          Request other =
              stage.client.call(
                  "tape", stage.keyOn(1, "tape"), new Tape.Append(1, false, NONE, ""));
          stage.time.runFor(cut - millisBefore - 1 - stage.time.trueMillis());
          sleeper.submit(List.of(other), done -> {});
          stage.time.runFor(1);
          stage.time.afterMillis(
              millisBefore + 40,
              () ->
                  stage
                      .leader(0)
                      .submit(List.of(first), done -> sleeper.submit(List.of(later), end -> {})));
          sleeper.suspend(millis);
          stage.time.runFor(7000);

          int offered =
              assertInOrder(
                  shop,
                  cut,
                  cut + 3000,
                  restored -> {
                    List<Tape> kept = restored.states("tape", tapes, Tape.class);
                    assertThat(kept.getFirst().marks())
                        .hasSizeGreaterThanOrEqualTo(kept.getLast().marks().size());
                  });
          assertThat(offered).isPositive();
        });
  }

  @Test
  void everySecondOnOfferKeepsOrderThroughShortSuspensions() {
    playTrios(
        (shop, trio) -> {
          Stage stage = shop.stage;
          RandomGenerator random = stage.cluster.newRandom();
          Runnable suspensions =
              () -> {
                for (int i = 0; i < 3; i++) {
                  stage.time.runFor(random.nextLong(1500, 2500));
                  Node sleeper = stage.leader(random.nextInt(2));
                  sleeper.suspend(random.nextLong(15, 900));
                  stage.time.runFor(500);
                  sleeper.setClockError(0);
                }
              };
          assertThat(assertKeepsOrder(shop, suspensions)).isPositive();
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 300, 3000})
  void aMendedClockIsNotBlamedForTheNextOnesError(long millisBetween) {
    playTrios(
        (shop, trio) -> {
          Stage stage = shop.stage;
          List<Node> nodes = new ArrayList<>(trio);
          Collections.shuffle(nodes, stage.cluster.newRandom());
          nodes.getFirst().setClockError(700);
          stage.time.runFor(6000);
          nodes.getLast().crash();
          stage.time.runFor(5000);
          nodes.getFirst().setClockError(0);
          stage.time.runFor(millisBetween);
          nodes.get(1).setClockError(-700);
          stage.time.runFor(2000);

          assertThat(assertKeepsOrder(shop, () -> stage.time.runFor(2000))).isZero();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneNodeWhoseClockIsSetBackGoesOnArchivingInOrder(boolean restarts) {
    Stage.play(
        new Layout(1, 2, 3, Settings.DEFAULT).with(ArchiveDrill.AMPLE_LOG),
        1,
        stage -> {
          Node node = stage.cluster.node(0);
          node.setClockError(20_000);
          Shop shop = new Shop(stage);
          node.setClockError(0);
          if (restarts) {
            node.crash();
            node.start();
          }
          long first = shop.chains().latest();
          List<String> tapes =
              IntStream.range(0, 30).mapToObj(n -> stage.keyOn(n % 3, "tape")).toList();
          WritesInTurn writer = new WritesInTurn(stage.client, tapes);
          stage.time.runFor(4500);
          writer.stop();
          stage.time.runFor(3000);

          List<Integer> kept = new ArrayList<>();
          Chains chains = shop.chains();
          for (long second = first + 1000; second <= chains.latest(); second += 1000) {
            assertThat(chains.inOrderUpTo(second)).isEqualTo(second);
            kept.add(writer.auditIn(restore(shop, chains, second)));
          }
          assertThat(kept).hasSizeGreaterThan(2).endsWith(writer.answered());
          stage.time.runFor(40_000);
          assertThat(shop.lagMillis()).isBetween(0L, 3000L);
        });
  }

  @Test
  void aClusterWhoseClocksAreAllSetBackGoesOnArchivingInDoubt() {
    play(
        (stage, shop) -> {
          stage.cluster.nodes().forEach(node -> node.setClockError(20_000));
          stage.time.runFor(3000);
          stage.cluster.nodes().forEach(node -> node.setClockError(0));
          stage.time.runFor(1500);
          long last = shop.chains().latest();
          stage.time.runFor(8000);

          assertThat(shop.chains().latest()).isGreaterThanOrEqualTo(last + 3000);
          assertThat(shop.chains().inOrderUpTo(shop.chains().latest())).isLessThanOrEqualTo(last);
          stage.time.runFor(40_000);
          assertThat(stage.time.trueMillis() - shop.chains().inOrderUpTo(shop.chains().latest()))
              .isBetween(0L, 3000L);
        });
  }

  @Test
  void sagasStayWholeInEverySecondUnderAnyClocks() {
    playTrios(
        (shop, trio) -> {
          trio.forEach(node -> node.setClockError(400));
          shop.stage.time.runFor(6000);
          assertThat(shop.drill.audit()).isGreaterThan(4);
        });
  }

  @Test
  void noChainCrossesALossOfCommits() {
    play(
        (stage, shop) -> {
          Node lost = stage.leader(0);
          stage.cluster.nodes().forEach(Node::crash);
          long stopped = stage.time.trueMillis();
          stage.time.runFor(2000);
          stage.others(lost).forEach(Node::start);
          stage.time.runFor(500);
          stage.cluster.assumeLost(lost, stage.others(lost));
          stage.time.runFor(8000);

          shop.drill.finish();

          assertThat(shop.chains().latest()).isLessThanOrEqualTo(Cuts.secondOf(stopped));
        });
  }

  @Test
  void aFastClockThatIsSetAsItsNodeRestartsDoesNotTakeTheCutsAhead() {
    play(
        (stage, shop) -> {
          List<Node> followers =
              stage.cluster.topology().shardOf(0).nodes().stream()
                  .map(stage.cluster::node)
                  .filter(node -> !node.equals(stage.leader(0)))
                  .toList();
          Node fast = followers.getFirst();
          fast.setClockError(600_000);
          followers.getLast().crash();
          stage.time.runFor(4000);
          fast.crash();
          fast.setClockError(0);
          fast.start();
          followers.getLast().start();
          stage.time.runFor(8000);

          assertThat(shop.chains().furthest()).isLessThanOrEqualTo(stage.time.trueMillis() + 1000);
          assertThat(shop.lagMillis()).isLessThan(3000);
        });
  }

  @Test
  void oneFastClockOfTwoDoesNotTakeTheCutsAhead() {
    play(
        (stage, shop) -> {
          Node leader = stage.leader(0);
          Node other =
              stage.cluster.node(
                  stage.cluster.topology().shardOf(0).nodes().stream()
                      .filter(node -> node != leader.index())
                      .findFirst()
                      .orElseThrow());
          other.crash();
          stage.time.runFor(3000);
          leader.crash();
          leader.setClockError(3_600_000);
          leader.start();
          stage.time.runFor(8000);

          assertThat(shop.chains().furthest()).isLessThanOrEqualTo(stage.time.trueMillis() + 1000);
          assertThat(shop.lagMillis()).isLessThan(3000);
        });
  }
}
