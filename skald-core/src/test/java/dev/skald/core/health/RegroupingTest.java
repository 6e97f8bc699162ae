package dev.skald.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RegroupingTest {
  private final Topology founded = Topology.even(4, 1);
  private final Topology moved =
      founded.with(List.of(founded.shardOf(0).movedTo(List.of(0, 1, 3))));
  private final Regrouping regrouping = new Regrouping(founded);

  @Test
  void aMoveIsExcusedOnlyForAMoment() {
    assertThat(regrouping.excuses(Set.of(), List.of(), founded, 0)).isTrue();

    assertThat(excusesLack(moved, 100)).isTrue();
    assertThat(excusesLack(moved, 3000)).isTrue();
    assertThat(excusesLack(moved, 3100)).isFalse();
  }

  @Test
  void aReplicaThatFailsByItselfIsNotExcusedEvenIfItsShardThenMoves() {
    assertThat(regrouping.excuses(Set.of(), List.of(), founded, 0)).isTrue();

    assertThat(excusesLack(founded, 100)).isFalse();
    assertThat(excusesLack(moved, 200)).isFalse();
  }

  @Test
  void aNodeThatHasYetToCatchUpIsNotExcused() {
    assertThat(excusesLack(moved, 0)).isFalse();
  }

  private boolean excusesLack(Topology topology, long now) {
    return regrouping.excuses(Set.of(0), List.of(), topology, now);
  }
}
