package dev.skald.core.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.context.LoneShard;
import dev.skald.core.relay.WriteBatcher.Priority;
import dev.skald.model.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test begins with a loop that has just spent what it had saved up. */
class WriteBatcherTest {
  private final LoneShard loop = new LoneShard(Topology.even(1, 1).shards().getFirst());
  private final WriteBatcher batcher = new WriteBatcher(loop, frame -> frame);

  @BeforeEach
  void aBurstLeavesAtOnce() {
    add(0, WriteBatcher.BURST + 1, Priority.IN_TURN);
    batcher.flush();
    assertThat(loop.sent).hasSize(WriteBatcher.BURST + 1);
    loop.sent.clear();
  }

  @Test
  void theBudgetHoldsHoweverManyPeersWait() {
    add(0, 1000, Priority.IN_TURN);
    assertThat(writtenIn(200, 1)).hasSize(250).isSorted();
    assertThat(loop.timers).hasSize(1);
    assertThat(writtenIn(600, 1)).hasSize(750).isSorted();
  }

  @Test
  void aLoopWithLongRoundsWritesAboutHalfAsOften() {
    add(0, 1000, Priority.IN_TURN);
    assertThat(writtenIn(20, 10)).hasSizeBetween(125, 150);
  }

  @Test
  void urgentPeersGetEverySecondWriteAndTakeTheirOtherFramesAlong() {
    add(0, 100, Priority.IN_TURN);
    add(50, 100, Priority.URGENT);
    assertThat(writtenIn(4, 1)).containsExactly(50, 50, 0, 51, 51, 1, 52, 52);
  }

  @Test
  void aFullBatchDoesNotWait() {
    add(0, 100, Priority.IN_TURN);
    batcher.add(99, new byte[WriteBatcher.FULL_BYTES], Priority.IN_TURN);
    assertThat(loop.sent).map(frame -> frame.length).containsExactly(4, WriteBatcher.FULL_BYTES);
  }

  private void add(int firstNode, int end, Priority priority) {
    for (int node = firstNode; node < end; node++) {
      byte[] frame = new byte[Integer.BYTES];
      Bytes.setInt(frame, 0, node);
      batcher.add(node, frame, priority);
    }
  }

  /** The node of each frame that leaves in so many rounds. */
  private List<Integer> writtenIn(int rounds, int millisEach) {
    loop.sent.clear();
    for (int round = 0; round < rounds; round++) {
      loop.spend(millisEach, 0);
      batcher.flush();
    }
    return loop.sent.stream().map(frame -> Bytes.getInt(frame, 0)).toList();
  }
}
