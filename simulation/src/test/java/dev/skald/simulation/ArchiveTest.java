package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.archive.Chains;
import dev.skald.core.backup.Cuts;
import dev.skald.core.port.Settings;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.SpreadLoad;
import dev.skald.simulation.load.WritesInTurn;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Snapshot;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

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
              node.start();
              stage.time.runFor(4000);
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
