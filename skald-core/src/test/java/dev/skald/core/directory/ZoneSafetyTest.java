package dev.skald.core.directory;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.NodeSpec.State;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.directory.PaperCluster.Site;
import dev.skald.testsupport.Cases;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No zone holds enough of a shard's copies to stop it, if any layout avoids that. */
class ZoneSafetyTest {
  @Test
  void itHoldsFromTheFoundingThroughDeathsGrowthDrainsAndResizes() {
    Cases.check(
        30,
        any -> {
          PaperCluster cluster = anyCluster(any, any.between(5, 24), 3);
          assertSafeIfPossible(cluster);
          for (int event = 0; event < 8; event++) {
            disturb(cluster, any);

            settleWithoutExposingAShard(cluster);

            assertSafeIfPossible(cluster);
            cluster.failOver();
            assertThat(cluster.settle()).isZero();
          }
        });
  }

  @Test
  void itHoldsWhileNodesAreSilentOrPassedOver() {
    Cases.check(
        60,
        any -> {
          PaperCluster cluster = anyCluster(any, any.between(5, 10), any.between(0, 2));
          for (int event = 0; event < 8; event++) {
            int known = cluster.nodes.size();
            for (int changes = any.between(1, 3); changes > 0; changes--) {
              disturb(cluster, any);
            }
            cluster.dead.clear();
            List<Integer> members = members(cluster);
            cluster.silent.add(members.get(any.below(members.size())));
            cluster.passedOver.add(any.below(known));
            settleWithoutExposingAShard(cluster);

            cluster.silent.clear();
            cluster.passedOver.clear();
            settleWithoutExposingAShard(cluster);

            assertSafeIfPossible(cluster);
          }
        });
  }

  @Test
  void growthWaitsForASpareWhoseZoneItNeeds() {
    PaperCluster cluster = oneShardIn("abcaba");
    cluster.silent.add(4);
    cluster.replicas = 5;
    assertThat(cluster.settle()).isZero();

    cluster.silent.clear();
    cluster.settle();

    assertSafeIfPossible(cluster);
  }

  @Test
  void aDrainWaitsForSuchASpareUntilItIsDead() {
    PaperCluster cluster = oneShardIn("abcabc");
    cluster.silent.add(4);
    cluster.set(1, State.DRAINING);
    cluster.settle();
    assertThat(cluster.topology.shardOf(0).nodes()).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(cluster.overview().nodes().get(1).waitsFor()).contains("silent node");

    cluster.dead.add(4);
    cluster.settle();

    assertThat(cluster.topology.shardsOn(1)).isEmpty();
  }

  /** The shard is on the first three nodes. */
  private static PaperCluster oneShardIn(String zones) {
    PaperCluster cluster =
        new PaperCluster(zones.length(), 0, n -> new Site(zones.substring(n, n + 1), "", "m" + n));
    cluster.topology = Topology.even(3, 1, 3);
    return cluster;
  }

  @Test
  void aClusterThatWasPlacedWithNoRegardToZonesMendsItself() {
    Cases.check(
        30,
        any -> {
          PaperCluster cluster = anyCluster(any, any.between(5, 24), 3);
          int size = cluster.nodes.size();
          cluster.topology = Topology.even(size, 3 * size, cluster.replicas);

          settleWithoutExposingAShard(cluster);

          assertSafeIfPossible(cluster);
        });
  }

  @Test
  void aLeaderThatMayBeOfAnOlderReleaseIsGivenOneNewcomerAtATime() {
    PaperCluster cluster = new PaperCluster(6, Site::inThreeZones);
    cluster.growsInOneStep = false;
    cluster.replicas = 5;

    cluster.settle();

    assertSafeIfPossible(cluster);
  }

  @Test
  void threeRacksDoNotDrawAMajorityIntoTheirRegion() {
    PaperCluster cluster =
        new PaperCluster(
            10,
            1,
            5,
            n -> new Site("z" + "ababcababc".charAt(n), "r" + "1121131111".charAt(n), "m" + n));

    assertThat(cluster.topology.shards()).allMatch(shard -> outlastsAnyZone(cluster, shard));
  }

  @ParameterizedTest
  @CsvSource({"abcaaa, 3", "abcaaaaaaaaa, 3", "abaaaa, 3", "abcbaaaa, 5", "abcabcaaaa, 3"})
  void aNodeThatJoinsTheLargestZoneGetsItsShareOfThat(String zones, int copies) {
    int size = zones.length();
    PaperCluster cluster =
        new PaperCluster(
            size,
            2,
            copies,
            n -> new Site(n < size ? zones.substring(n, n + 1) : "a", "", "m" + n));
    cluster.growTo(size + 1);
    cluster.settle();

    List<Overview.Node> nodes = cluster.overview().nodes();
    double usual =
        nodes.stream()
            .filter(n -> n.zone().equals("a"))
            .mapToDouble(Overview.Node::share)
            .average()
            .orElseThrow();
    assertThat(nodes.getLast().share()).isGreaterThan(0.4 * usual);
    assertThat(nodes.getLast().leads()).isPositive();
  }

  @Test
  void aClusterIsNotSettledWhileAShardLacksACopy() {
    PaperCluster cluster = new PaperCluster(3, Site::inThreeZones);
    cluster.settle();
    assertThat(cluster.overview().settled()).isTrue();

    cluster.dead.add(2);
    cluster.settle();

    assertThat(cluster.overview().idle()).isTrue();
    assertThat(cluster.overview().settled()).isFalse();
    assertThat(cluster.overview().exposedShards()).isEqualTo(9);
  }

  @Test
  void theOperatorIsWarnedOnlyIfNoLayoutIsSafe() {
    assertThat(Zones.warning(List.of("a", "a", "a", "b", "c"), 3)).isEmpty();
    assertThat(Zones.warning(List.of("a", "a", "a", "b", "c"), 5)).isPresent();
    assertThat(Zones.warning(List.of("a", "b", "a", "b"), 3)).isPresent();
    assertThat(Zones.warning(List.of("", "", ""), 3)).isEmpty();
  }

  /** Zones differ in size, and in their numbers of racks. Half of the clusters share a machine. */
  private static PaperCluster anyCluster(Cases any, int size, int shardsANode) {
    int zones = any.between(2, 5);
    int[] racks = IntStream.range(0, zones).map(zone -> any.between(1, 4)).toArray();
    boolean oneMachine = any.below(2) == 0;
    return new PaperCluster(
        size,
        shardsANode,
        3 + 2 * any.below(2),
        node -> {
          int zone = Math.min(any.below(zones), any.below(zones + 2));
          return new Site("z" + zone, "r" + any.below(racks[zone]), oneMachine ? "m" : "m" + node);
        });
  }

  private static void disturb(PaperCluster cluster, Cases any) {
    int node = any.below(cluster.nodes.size());
    boolean canSpareOne = members(cluster).size() > 5;
    switch (any.below(5)) {
      case 0 -> cluster.growTo(cluster.nodes.size() + any.between(1, 4));
      case 1 -> cluster.replicas = 8 - cluster.replicas;
      case 2 -> cluster.set(node, canSpareOne ? State.DRAINING : State.ACTIVE);
      default -> {
        cluster.dead.clear();
        if (canSpareOne) {
          cluster.dead.add(node);
        }
      }
    }
  }

  private static void settleWithoutExposingAShard(PaperCluster cluster) {
    boolean possible = safeLayoutExists(cluster);
    for (int round = 0; round < 2000; round++) {
      Topology before = cluster.topology;
      if (!cluster.carryOutARound()) {
        return;
      }
      for (ShardSpec shard : cluster.topology.shards()) {
        ShardSpec was = before.shardOf(shard.id());
        if (possible && outlastsAnyZone(cluster, was)) {
          assertThat(outlastsAnyZone(cluster, shard)).as("%s, after %s", shard, was).isTrue();
        }
      }
    }
    throw new AssertionError("The orders never end");
  }

  private static void assertSafeIfPossible(PaperCluster cluster) {
    boolean possible = safeLayoutExists(cluster);
    int zones = sizes(cluster, members(cluster)).size();
    for (ShardSpec shard : cluster.topology.shards()) {
      assertThat(shard.nodes()).hasSize(cluster.replicas);
      assertThat(outlastsAnyZone(cluster, shard)).as("%s", shard).isEqualTo(possible);
      assertThat(sizes(cluster, shard.nodes())).hasSizeGreaterThanOrEqualTo(Math.min(2, zones));
    }
  }

  private static boolean safeLayoutExists(PaperCluster cluster) {
    return sizes(cluster, members(cluster)).values().stream()
            .mapToLong(size -> Math.min(size, cluster.replicas / 2))
            .sum()
        >= cluster.replicas;
  }

  private static boolean outlastsAnyZone(PaperCluster cluster, ShardSpec shard) {
    return sizes(cluster, shard.nodes()).values().stream().allMatch(n -> n <= shard.spareMembers());
  }

  private static List<Integer> members(PaperCluster cluster) {
    return cluster.nodes.stream()
        .filter(node -> node.takesReplicas() && !cluster.dead.contains(node.id()))
        .map(NodeSpec::id)
        .toList();
  }

  private static Map<String, Long> sizes(PaperCluster cluster, List<Integer> nodes) {
    return nodes.stream().collect(groupingBy(node -> cluster.nodes.get(node).zone(), counting()));
  }
}
