package dev.skald.core.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.routing.NodeSpec;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GridTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 13, 25, 26, 99, 100, 150})
  void anyTwoNodesMeetAtOneNeighbourOfBoth(int size) {
    List<Grid> grids = grids(size);
    for (int a = 0; a < size; a++) {
      assertThat(grids.get(a).neighbours().size()).isLessThan((int) (2 * Math.sqrt(size) + 1));
      for (int b = 0; b < a; b++) {
        int hop = grids.get(a).hopTo(b);
        assertThat(grids.get(a).neighbours()).contains(hop);
        assertThat(grids.get(b).hopTo(a)).isEqualTo(hop == b ? a : hop);
        if (hop != b) {
          assertThat(grids.get(hop).hopTo(b)).isEqualTo(b);
          assertThat(grids.get(hop).hopTo(a)).isEqualTo(a);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 100, 600})
  void noNodeRelaysForManyMorePairsThanTheMean(int size) {
    List<Grid> grids = grids(size);
    int[] pairs = new int[size];
    for (int a = 0; a < size; a++) {
      for (int b = 0; b < a; b++) {
        int hop = grids.get(a).hopTo(b);
        pairs[hop] += hop == b ? 0 : 1;
      }
    }
    var spread = Arrays.stream(pairs).summaryStatistics();
    assertThat((double) spread.getMax()).isLessThan(1.3 * spread.getAverage());
  }

  @Test
  void aDrainingNodeRelaysNothingAndIsReachedDirectly() {
    List<NodeSpec> nodes =
        nodes(17).stream().map(n -> n.id() == 5 ? n.in(NodeSpec.State.DRAINING) : n).toList();
    Grid draining = new Grid(nodes, 5, 1);
    for (NodeSpec node : nodes) {
      Grid grid = new Grid(nodes, node.id(), 1);
      assertThat(grid.neighbours()).doesNotContain(5);
      assertThat(grid.hopTo(5)).isEqualTo(5);
      assertThat(draining.hopTo(node.id())).isEqualTo(node.id());
    }
  }

  private static List<Grid> grids(int size) {
    List<NodeSpec> nodes = nodes(size);
    return IntStream.range(0, size).mapToObj(self -> new Grid(nodes, self, 1)).toList();
  }

  private static List<NodeSpec> nodes(int size) {
    return IntStream.range(0, size)
        .mapToObj(id -> new NodeSpec(id, "n" + id, "", "", "", "", NodeSpec.State.ACTIVE, 0))
        .toList();
  }
}
