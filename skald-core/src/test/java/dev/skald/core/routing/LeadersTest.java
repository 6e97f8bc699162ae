package dev.skald.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The beliefs of a node that holds no replica of the shard, which is on nodes 0, 1 and 2. */
class LeadersTest {
  private static final int SHARD = 0;

  private final Leaders leaders = new Leaders(new ClusterMap(Topology.even(5, 1), List.of()));

  @Test
  void aSlowLeaderThatItsFollowerStillNamesIsTriedAgain() {
    leaders.guessPast(SHARD, 0);
    expect(1);
    leaders.doubt(SHARD, 1, 0);
    expect(0);
  }

  @Test
  void aSlowLeaderThatAnswersAfterAllIsTriedAgain() {
    leaders.guessPast(SHARD, 0);
    leaders.answered(SHARD, 0);
    expect(0);
  }

  @Test
  void aGuessThatAnswersIsKept() {
    leaders.guessPast(SHARD, 0);
    leaders.answered(SHARD, 1);
    expect(1);
  }

  @Test
  void aFollowerThatNamesAnotherLeaderIsBelieved() {
    leaders.guessPast(SHARD, 0);
    leaders.doubt(SHARD, 1, 2);
    expect(2);
  }

  @Test
  void aLeaderThatIsDownIsPassedOver() {
    leaders.suspect(0);
    expect(1);
  }

  @Test
  void aLateAnswerFromTheOldLeaderDoesNotBringItBack() {
    leaders.doubt(SHARD, 0, 2);
    leaders.answered(SHARD, 0);
    expect(2);
  }

  @Test
  void aFollowerThatStillNamesALeaderThatIsDownIsNotBelievedUntilThatAnswers() {
    leaders.liveness().watch(0).markDown();
    leaders.suspect(0);
    leaders.doubt(SHARD, 1, 0);
    expect(2);
    leaders.doubt(SHARD, 2, 0);
    expect(1);
    leaders.liveness().answered(0);
    leaders.doubt(SHARD, 1, 0);
    expect(0);
  }

  private void expect(int leader) {
    assertThat(leaders.of(SHARD)).isEqualTo(leader);
  }
}
