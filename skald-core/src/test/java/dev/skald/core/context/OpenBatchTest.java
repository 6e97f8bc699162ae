package dev.skald.core.context;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.memory.Budgets;
import dev.skald.core.scheduler.WorkClass;
import org.junit.jupiter.api.Test;

class OpenBatchTest {
  @Test
  void itIsDueOnceItsAnswersLeaveTheNodeNoRoomForAnotherTurn() {
    LoneShard shard = new LoneShard(Topology.even(1, 1).shardOf(0));
    shard.budgets = new Budgets(16 << 20);
    OpenBatch batch = new BatchContext(shard.replica()).batch;
    var unused = batch.takeOutputs();
    batch.committed();

    batch.addAnswer(1 << 20);

    assertThat(batch.hasRoomForAnswers()).isTrue();
    assertThat(batch.takes(WorkClass.NEW)).isFalse();
    assertThat(batch.due(false)).isTrue();
  }
}
