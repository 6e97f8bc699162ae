package dev.skald.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The beliefs of a node that holds no replica of the shard, which is on nodes 0, 1 and 2. */
class LeadersTest {
  private static final int SHARD = 0;

  private final Leaders leaders = new Leaders(new Atlas(Topology.even(5, 1), List.of()));

  @Test
  void aSlowLeaderThatItsFollowerStillNamesIsNoChange() {
    leaders.guessPast(SHARD, 0);
    expect(1, 0);
    leaders.doubt(SHARD, 1, 0);
    expect(0, 0);
  }

  @Test
  void aSlowLeaderThatAnswersAfterAllIsTriedAgain() {
    leaders.guessPast(SHARD, 0);
    leaders.answered(SHARD, 0);
    expect(0, 0);
  }

  @Test
  void aGuessThatAnswersIsAChange() {
    leaders.guessPast(SHARD, 0);
    leaders.answered(SHARD, 1);
    expect(1, 1);
  }

  @Test
  void aFollowerThatNamesAnotherLeaderIsAChange() {
    leaders.guessPast(SHARD, 0);
    leaders.doubt(SHARD, 1, 2);
    expect(2, 1);
  }

  @Test
  void aBrokenConnectionIsAChange() {
    leaders.suspect(0);
    expect(1, 1);
  }

  @Test
  void aLateAnswerFromTheOldLeaderDoesNotBringItBack() {
    leaders.doubt(SHARD, 0, 2);
    leaders.answered(SHARD, 0);
    expect(2, 1);
  }

  private void expect(int leader, int changes) {
    assertThat(leaders.of(SHARD)).isEqualTo(leader);
    assertThat(leaders.changes()).isEqualTo(changes);
  }
}
