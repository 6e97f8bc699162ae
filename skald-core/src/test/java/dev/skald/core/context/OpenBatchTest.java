package dev.skald.core.context;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.memory.Budgets;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "1, true, false, false",
    "0.1, true, false, true",
    "1, false, false, true",
    "1, true, true, true"
  })
  void bulkWorkLeavesAnAwaitedBatchSmallWhileCpuIsShortUnlessItIsOverdue(
      double shortage, boolean awaited, boolean overdue, boolean takesMore) {
    LoneShard shard = new LoneShard(Topology.even(1, 1).shardOf(0));
    shard.coreShortage = shortage;
    BatchContext context = new BatchContext(shard.replica());
    OpenBatch batch = context.batch;
    var unused = batch.takeOutputs();
    batch.committed();
    batch.setBulkOverdue(overdue);
    if (awaited) {
      batch.await();
    }
    assertThat(batch.takes(WorkClass.BULK)).isTrue();

    for (int i = 0; i < 200; i++) {
      context.rows.put(Key.of(Table.OBJECT.key().i32(i)), new Row.Raw(new byte[1000]));
    }

    assertThat(batch.takes(WorkClass.BULK)).isEqualTo(takesMore);
    assertThat(batch.takes(WorkClass.NEW)).isTrue();
  }
}
