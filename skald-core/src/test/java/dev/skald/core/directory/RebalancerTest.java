package dev.skald.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.NodeSpec.State;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.directory.PaperCluster.Site;
import dev.skald.testsupport.OpenBug;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebalancerTest {
  @Test
  void aClusterAsFoundedNeedsNothing() {
    for (int size = 3; size <= 25; size++) {
      for (int zones = 1; zones <= 4; zones++) {
        int count = zones;
        PaperCluster cluster = new PaperCluster(size, n -> new Site("z" + n % count, "", "m" + n));

        assertThat(cluster.settle()).as("%d nodes in %d zones", size, zones).isZero();
        assertThat(cluster.busiest(ShardSpec::share)).isLessThan(1.01);
        assertThat(cluster.overview().crowdedShards()).isEqualTo(zones < 3 ? 3 * size : 0);
      }
    }
  }

  @Test
  void aRiseInEveryShardsLoadMovesNothingThoughTheyReportItOneByOne() {
    PaperCluster cluster = new PaperCluster(3, Site::unlabelled);
    List<ShardSpec> shards = cluster.topology.shards();
    Loads loads = new Loads(Weights.EVEN, 0);
    long now = 0;
    for (int second = 0; second < 60; second++) {
      for (ShardSpec shard : shards) {
        loads.report(shard, second < 5 ? 0 : 20_000, false);
        now += 1000 / shards.size();
        assertThat(loads.review(cluster.state(), now)).isFalse();
      }
    }
  }

  @Test
  void foundersListedRackByRackShareNoRackAndFewShards() {
    for (int zoneSize : List.of(200, 600)) {
      PaperCluster cluster =
          new PaperCluster(
              600, n -> new Site(zoneSize < 600 ? "z" + n / zoneSize : "", "r" + n / 20, "m" + n));

      assertThat(cluster.overview().crowdedShards()).isZero();
      assertThat(cluster.fatalPairs()).isLessThan(0.0034);
      assertThat(cluster.settle()).isZero();
    }
  }

  @Test
  void twelveNodesGrowToSixHundredEvenlyAndNeverShareAZone() {
    PaperCluster cluster = new PaperCluster(12, Site::inThreeZones);
    for (int size : List.of(13, 50, 200, 600)) {
      cluster.growTo(size);
      cluster.settle();
    }

    assertThat(cluster.topology.shards()).hasSize(1800);
    assertThat(cluster.busiestLoop()).isLessThan(1.6);
    assertThat(cluster.busiest(ShardSpec::share)).isLessThan(1.15);
    assertThat(cluster.fullest()).isLessThan(1.15);
    assertThat(cluster.fatalPairs()).isLessThan(0.0034);
    assertThat(cluster.mostCrowded).isZero();
    cluster.failOver();
    assertThat(cluster.settle()).isZero();
  }

  @Test
  void threeNodesGrowToHundredsEvenly() {
    PaperCluster cluster =
        new PaperCluster(3, id -> new Site("", "", "m" + id / 4 + (id < 3 ? "-" + id : "")));
    cluster.growTo(300);

    cluster.settle();

    Overview overview = cluster.overview();
    assertThat(overview.shards()).isEqualTo(900);
    assertThat(overview.crowdedShards()).isZero();
    for (Overview.Node node : overview.nodes()) {
      assertThat(node.share() * 300 / 3).isBetween(0.85, 1.15);
      assertThat(node.leads()).isBetween(2, 5);
      assertThat(node.replicas()).isLessThanOrEqualTo(13);
    }
  }

  @Test
  void shardsReachANewTrioThoughTheDirectoryFailsOverAtEveryStep() {
    PaperCluster cluster = new PaperCluster(3, Site::inThreeZones);
    cluster.growTo(6);

    for (int round = 0; round < 100 && cluster.carryOutARound(); round++) {
      cluster.failOver();
    }

    assertThat(cluster.copies).isEqualTo(27);
    assertThat(cluster.overview().nodes()).allMatch(node -> node.replicas() == 9);
  }

  @Test
  void aDeathAndItsReplacementCopyOnlyWhatTheNodeHeld() {
    PaperCluster cluster = new PaperCluster(60, Site::inThreeZones);

    cluster.dead.add(0);
    cluster.settle();
    assertThat(cluster.copies).isEqualTo(9);
    assertThat(cluster.fullest()).isLessThan(1.15);

    cluster.growTo(61);
    cluster.settle();
    assertThat(cluster.copies).isEqualTo(18);
    assertThat(cluster.mostCrowded).isZero();
  }

  @Test
  void fewPairsOfDeathsAreFatalAfterManyRebuilds() {
    PaperCluster cluster = new PaperCluster(600, Site::inThreeZones);
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 4; i++) {
      random.ints(8, 0, 600).forEach(cluster.dead::add);
      cluster.settle();
      cluster.failOver();

      assertThat(cluster.fatalPairs()).isLessThan(0.007);
    }
    assertThat(cluster.dead).allMatch(node -> cluster.topology.shardsOn(node).isEmpty());
  }

  @Test
  void aLostZoneIsRebuiltInTheOthersOnlyWhenAskedAndGetsItsCopiesBack() {
    PaperCluster cluster = new PaperCluster(60, Site::inThreeZones);
    List<Integer> zone = IntStream.range(0, 20).mapToObj(i -> 3 * i).toList();
    cluster.dead.addAll(zone);
    assertThat(cluster.settle()).isZero();

    zone.forEach(node -> cluster.set(node, State.ABSENT));
    cluster.settle();

    assertThat(cluster.topology.shards())
        .allSatisfy(shard -> assertThat(shard.nodes()).extracting(n -> n % 3).containsOnly(1, 2));
    assertThat(cluster.fullest()).isLessThan(1.15);

    cluster.dead.clear();
    zone.forEach(node -> cluster.set(node, State.ACTIVE));
    cluster.settle();

    assertThat(cluster.overview().crowdedShards()).isZero();
    assertThat(cluster.busiest(ShardSpec::share)).isLessThan(1.15);
  }

  @Test
  void aThirdZoneOfOneNodeIsGivenACopyOfEverything() {
    PaperCluster cluster =
        new PaperCluster(30, id -> new Site(id < 30 ? "z" + id % 2 : "new", "", "m" + id));
    cluster.growTo(31);

    cluster.settle();

    assertThat(cluster.overview().crowdedShards()).isZero();
    assertThat(cluster.overview().nodes().subList(0, 30)).allMatch(n -> n.share() < 1.15 / 15);
    assertThat(cluster.busiest(ShardSpec::share)).isLessThan(1.15);
  }

  @Test
  void aClusterWithSuchAZoneSplitsItsShardsAsItGrows() {
    PaperCluster cluster =
        new PaperCluster(5, id -> new Site(id == 0 ? "small" : "z" + id % 2, "", "m" + id));
    cluster.growTo(31);

    cluster.settle();

    assertThat(cluster.topology.shards()).hasSize(93);
    assertThat(cluster.busiest(ShardSpec::share)).isLessThan(1.15);
  }

  @ParameterizedTest
  @ValueSource(strings = {"zone", "rack", "machine"})
  void everyShardKeepsACopyOutsideTheLargestDomain(String domain) {
    for (String others : List.of("b", "bc", "bb", "bcd", "bbbbbccccc")) {
      IntFunction<String> name = n -> n < others.length() ? others.substring(n, n + 1) : "a";
      IntFunction<Site> sites =
          n ->
              switch (domain) {
                case "zone" -> new Site(name.apply(n), "", "m" + n);
                case "rack" -> new Site("z", name.apply(n), "m" + n);
                default -> new Site("", "", name.apply(n));
              };
      PaperCluster grown = new PaperCluster(others.length() + 2, sites);
      for (int size = others.length() + 3; size <= 6 * others.length(); size++) {
        grown.growTo(size);
        grown.settle();
        for (PaperCluster cluster : List.of(grown, new PaperCluster(size, sites))) {
          assertThat(cluster.topology.shards())
              .as("%d nodes with %s", size, others)
              .allMatch(shard -> shard.nodes().stream().map(name::apply).distinct().count() > 1);
          cluster.settle();
          cluster.failOver();
          assertThat(cluster.settle()).isZero();
        }
      }
    }
  }

  @Test
  void shardsOnConsecutiveNodesAreGatheredIntoTrios() {
    PaperCluster cluster = new PaperCluster(12, id -> new Site("", "", "m" + id / 4));
    cluster.topology = Topology.even(12, 36);

    cluster.settle();

    assertThat(cluster.overview().crowdedShards()).isZero();
    assertThat(cluster.overview().nodes()).allMatch(node -> node.replicas() == 9);
    assertThat(cluster.fatalPairs()).isLessThan(2.01 / 11);
  }

  @Test
  void nodesThatAreSilentForAWhileMoveNothing() {
    PaperCluster cluster = new PaperCluster(20, Site::inThreeZones);
    for (int node = 0; node < 20; node++) {
      cluster.silent.add(node);
      assertThat(cluster.settle()).isZero();
      cluster.failOver();
      cluster.silent.clear();
    }
  }

  @Test
  void barringANodeFromLeadingCopiesNothing() {
    PaperCluster cluster = new PaperCluster(12, Site::unlabelled);
    cluster.nodes.set(4, cluster.nodes.get(4).leadingNothing(true));

    cluster.settle();

    assertThat(cluster.overview().nodes().get(4).leads()).isZero();
    assertThat(cluster.copies).isZero();
  }

  /** Each move of the directory's own shard begins a new leadership, and so a new plan. */
  @Test
  void aShardOnItsWayToASpareGetsThereThoughEachMoveHasANewPlan() {
    PaperCluster cluster = new PaperCluster(3, Site::unlabelled);
    cluster.topology = FirstPlacement.of(List.copyOf(cluster.nodes), 2, 3);
    cluster.growTo(7);
    ShardSpec first = cluster.topology.shards().getFirst();
    cluster.topology =
        cluster.topology.with(
            List.of(
                first.lowerHalf().movedTo(List.of(0, 1, 2)),
                first.upperHalf().movedTo(List.of(3, 4, 5)),
                cluster.topology.shards().getLast().movedTo(List.of(1, 0, 2))));

    for (int move = 0; move < 6; move++) {
      cluster.rebalancer = new Rebalancer(0, cluster.rebalancer.pendingMoves(), () -> 0, node -> 0);
      cluster.carryOutARound();
    }

    assertThat(cluster.topology.shardOf(0).nodes()).contains(6);
    assertThat(cluster.copies).isEqualTo(3);
  }

  @Test
  void noNodeTakesMoreThanTwoCopiesAtOnce() {
    PaperCluster cluster = new PaperCluster(21, Site::unlabelled);
    cluster.growTo(22);
    Rebalancer rebalancer = new Rebalancer(0, PendingMoves.NONE, () -> 0, node -> 0);

    List<Order> orders = rebalancer.next(cluster.state(), Map.of());

    assertThat(orders).filteredOn(order -> order.nodes().contains(21)).hasSize(2);
    var underWay = orders.stream().collect(Collectors.toMap(Order::shard, order -> order));
    assertThat(rebalancer.next(cluster.state(), underWay)).noneMatch(o -> o.nodes().contains(21));
  }

  @Test
  void unevenLoadIsSplitAndSpreadAndThenLeftAlone() {
    PaperCluster cluster = new PaperCluster(60, Site::inThreeZones);
    SplittableRandom random = new SplittableRandom(1);
    int[] warmKeys = random.ints(200, 0, Topology.HASHES).toArray();
    ToDoubleFunction<ShardSpec> turns =
        shard -> 1e5 * shard.share() + 500.0 * IntStream.of(warmKeys).filter(shard::holds).count();
    ToDoubleFunction<ShardSpec> noisy = s -> turns.applyAsDouble(s) * random.nextDouble(0.98, 1.02);
    assertThat(cluster.busiest(turns)).isGreaterThan(1.5);

    cluster.work(300, noisy);

    assertThat(cluster.busiest(turns)).isLessThan(1.15);
    assertThat(cluster.work(600, noisy)).isZero();
    cluster.failOver();
    assertThat(cluster.work(60, noisy)).isZero();
  }

  @Test
  void unevenLoadThatEveryNodeCarriesSplitsAndCopiesNothing() {
    PaperCluster cluster = new PaperCluster(480, 1, Site::unlabelled);
    SplittableRandom random = new SplittableRandom(1);
    int[] items = random.ints(2000, 0, Topology.HASHES).toArray();
    ToDoubleFunction<ShardSpec> turns =
        shard ->
            random.nextDouble(0.95, 1.05)
                * (2.3e5 * shard.share() + 35.0 * IntStream.of(items).filter(shard::holds).count());
    assertThat(cluster.busiest(turns)).isGreaterThan(1.3);

    cluster.capacity = 2;
    assertThat(cluster.work(130, turns)).isZero();

    cluster.capacity = 1.3;
    cluster.work(130, turns);
    assertThat(cluster.topology.shards()).hasSizeBetween(481, 500);
  }

  @Test
  void aHotKeyGetsANodeToItselfAtTheCostOfThreeSplitsAndOnlyWhileItLasts() {
    PaperCluster cluster = new PaperCluster(12, Site::unlabelled);
    ToDoubleFunction<ShardSpec> usual = shard -> 1e5 * shard.share();
    ToDoubleFunction<ShardSpec> sale = s -> usual.applyAsDouble(s) + (s.holds(0) ? 30_000 : 0);

    cluster.work(300, sale);

    int host = cluster.topology.shardOf(0).nodes().getFirst();
    assertThat(cluster.overview().nodes().get(host).leads()).isOne();
    assertThat(cluster.topology.shardOf(0).share() * 36).isBetween(0.12, 0.13);
    assertThat(cluster.work(300, sale)).isZero();

    cluster.work(120, usual);
    assertThat(cluster.busiest(usual)).isLessThan(1.15);
    assertThat(cluster.overview().nodes().get(host).load()).isGreaterThan(0.7);
  }

  @Test
  void noLoopKeepsTwoWholeShardsOnceAHotKeyHasCooled() {
    for (int key = 0; key < Topology.HASHES; key += Topology.HASHES / 7) {
      int hot = key;
      PaperCluster cluster = new PaperCluster(6, Site::unlabelled);
      ToDoubleFunction<ShardSpec> usual = shard -> 60_000 * shard.share();

      cluster.work(30, shard -> usual.applyAsDouble(shard) + (shard.holds(hot) ? 6000 : 0));
      cluster.work(120, usual);

      assertThat(cluster.busiestLoop()).isLessThan(1.6);
      assertThat(cluster.work(300, usual)).isZero();
    }
  }

  @Test
  void noLoopKeepsTwiceItsShareOnceAKeyAsHotAsANodeHasCooled() {
    assertThat(busiestLoopAfterHotKeys(1)).isLessThan(1.9);
  }

  @Test
  void norOnceAKeyAsHotAsThreeNodesHas() {
    double busiest = busiestLoopAfterHotKeys(3);

    OpenBug.expect(
        "three splits put most of a shard on one loop, which then has more than its share",
        () -> assertThat(busiest).isLessThan(1.9),
        () -> assertThat(busiest).isLessThan(2.01));
  }

  private static double busiestLoopAfterHotKeys(double nodesWorth) {
    ToDoubleFunction<ShardSpec> usual = shard -> 210_000 * shard.share();
    double busiest = 0;
    for (int hot : new SplittableRandom(1).ints(12, 0, Topology.HASHES).toArray()) {
      PaperCluster cluster = new PaperCluster(21, Site::unlabelled);
      cluster.work(120, s -> usual.applyAsDouble(s) + (s.holds(hot) ? 10_000 * nodesWorth : 0));
      cluster.work(180, usual);
      busiest = Math.max(busiest, cluster.busiestLoop());
    }
    return busiest;
  }

  @Test
  void shardsOfDifferentTriosTradePlacesSoThatEachLoopLeadsOne() {
    PaperCluster cluster = new PaperCluster(3, Site::inThreeZones);
    cluster.growTo(12);

    cluster.settle();

    assertThat(cluster.busiestLoop()).isLessThan(1.01);
    assertThat(cluster.mostCrowded).isZero();
  }

  @Test
  void noiseBurstsAndLightLoadMoveNothing() {
    PaperCluster cluster = new PaperCluster(3, Site::unlabelled);
    SplittableRandom random = new SplittableRandom(1);

    cluster.work(600, shard -> 20_000 * random.nextDouble(0.85, 1.15));
    cluster.work(15, shard -> shard.holds(0) ? 50_000 : 1000);
    cluster.work(600, shard -> shard.holds(0) ? 300 : 0);

    assertThat(cluster.orders).isZero();
  }

  @Test
  void aNodeThatRunsLittleBecauseItCannotKeepUpIsGivenNoMore() {
    PaperCluster cluster = new PaperCluster(12, Site::unlabelled);
    cluster.saturated.add(5);

    assertThat(cluster.work(120, shard -> shard.nodes().getFirst() == 5 ? 300 : 1000)).isZero();
  }

  @Test
  void aPlanMadeInSlicesGivesTheSameOrders() {
    PaperCluster cluster = new PaperCluster(30, Site::inThreeZones);
    cluster.dead.add(7);
    long[] nanos = {0};
    Rebalancer slow =
        new Rebalancer(3, PendingMoves.NONE, () -> nanos[0] += Rebalancer.SLICE_NANOS, node -> 0);

    assertThat(slow.next(cluster.state(), Map.of())).isEmpty();
    int slices = 1;
    while (!slow.think()) {
      slices++;
    }

    assertThat(slices).isGreaterThan(cluster.topology.shards().size());
    assertThat(slow.next(cluster.state(), Map.of()))
        .isNotEmpty()
        .isEqualTo(cluster.rebalancer.next(cluster.state(), Map.of()));
  }

  @Test
  void aDrainShowsWhatIsLeftAndWhyItWaits() {
    PaperCluster cluster = new PaperCluster(12, Site::unlabelled);
    cluster.silent.add(1);
    cluster.set(0, State.DRAINING);

    assertThat(cluster.overview().movesLeft()).isEqualTo(9);
    cluster.settle();
    assertThat(cluster.overview().settled()).isFalse();
    assertThat(cluster.overview().nodes().getFirst().waitsFor())
        .isEqualTo("n1, which also holds shard 0, is silent.");

    cluster.silent.clear();
    cluster.carryOutARound();
    assertThat(cluster.overview().movesLeft()).isPositive().isEqualTo(9 - cluster.copies);
    assertThat(cluster.overview().nodes().getFirst().waitsFor()).isEmpty();

    cluster.settle();
    assertThat(cluster.overview().settled()).isTrue();
  }
}
