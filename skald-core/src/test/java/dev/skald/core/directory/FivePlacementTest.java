package dev.skald.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.PaperCluster.Site;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the planner puts five copies, and how it gets there from three and back. */
class FivePlacementTest {
  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7, 9, 10, 15, 23, 60})
  void noZoneOfThreeHoldsAQuorumAndTheLoadIsEven(int size) {
    PaperCluster cluster = new PaperCluster(size, 3, 5, Site::inThreeZones);

    assertThat(cluster.settle()).isZero();
    assertLevel(cluster, 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7, 9, 10, 15, 23, 60})
  void aClusterGrowsToFiveAndShrinksWithFewCopies(int size) {
    PaperCluster cluster = new PaperCluster(size, Site::inThreeZones);
    int shards = cluster.topology.shards().size();

    cluster.replicas = 5;
    cluster.settle();
    assertLevel(cluster, 5);
    assertThat(cluster.copies).isBetween(2 * shards, 7 * shards / 2);
    assertThat(cluster.mostCrowded).isZero();

    cluster.replicas = 3;
    cluster.copies = 0;
    cluster.settle();
    assertLevel(cluster, 3);
    assertThat(cluster.copies).isLessThan(3 * shards / 2);
  }

  @Test
  void noShardHasFourCopiesOnItsWayToFive() {
    PaperCluster cluster = new PaperCluster(20, Site::unlabelled);
    cluster.replicas = 5;
    while (cluster.carryOutARound()) {
      cluster.failOver();
      assertThat(cluster.topology.shards().stream().filter(shard -> shard.nodes().size() == 4))
          .isEmpty();
    }
    assertLevel(cluster, 5);
  }

  @Test
  void twoDeadOfOneCopysetAreReplaced() {
    PaperCluster cluster = new PaperCluster(15, 3, 5, Site::unlabelled);
    List<Integer> dead = cluster.topology.shardOf(0).nodes().subList(0, 2);
    cluster.dead.addAll(dead);
    cluster.settle();

    assertThat(cluster.topology.shards())
        .allSatisfy(s -> assertThat(s.nodes()).hasSize(5).doesNotContainAnyElementsOf(dead));
  }

  @Test
  void leadersAreSpreadEvenlyOverTheFirstHomeThatIsUp() {
    PaperCluster cluster = new PaperCluster(15, 3, 5, Site::inThreeZones);
    cluster.nodes.replaceAll(node -> node.atHome(List.of("z1", "z0").indexOf(node.zone()) + 1));
    cluster.settle();
    assertThat(leaders(cluster)).containsExactlyInAnyOrder(1, 4, 7, 10, 13);
    assertThat(cluster.busiest(ShardSpec::share)).isLessThan(1.15);
    assertThat(cluster.copies).isLessThan(cluster.topology.shards().size());
    cluster.failOver();
    assertThat(cluster.settle()).isZero();

    cluster.nodes.replaceAll(node -> node.leadingNothing(node.zone().equals("z1")));
    cluster.settle();
    assertThat(leaders(cluster)).containsExactlyInAnyOrder(0, 3, 6, 9, 12);
  }

  @Test
  void aShardWithNoCopyInTheFirstHomeIsLedInTheSecond() {
    PaperCluster cluster = new PaperCluster(12, node -> new Site("z" + node % 4, "", "m" + node));
    cluster.nodes.replaceAll(node -> node.atHome(List.of("z1", "z0").indexOf(node.zone()) + 1));
    cluster.settle();

    for (ShardSpec shard : cluster.topology.shards()) {
      List<Integer> zones = shard.nodes().stream().map(node -> node % 4).toList();
      assertThat(zones.getFirst()).isEqualTo(zones.contains(1) ? 1 : 0);
    }
  }

  private static Set<Integer> leaders(PaperCluster cluster) {
    return cluster.topology.shards().stream()
        .map(shard -> shard.nodes().getFirst())
        .collect(Collectors.toSet());
  }

  private static void assertLevel(PaperCluster cluster, int copies) {
    assertThat(cluster.topology.shards()).allMatch(shard -> shard.nodes().size() == copies);
    assertThat(cluster.overview().crowdedShards()).isZero();
    // Of five nodes in three zones, one must hold a copy of everything.
    assertThat(cluster.fullest()).isLessThan(cluster.nodes.size() == 5 ? 1.7 : 1.5);
    assertThat(cluster.busiest(ShardSpec::share)).isLessThan(1.4);
  }
}
