package dev.skald.core.saga;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.context.BatchContext;
import dev.skald.core.context.LoneShard;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.MapStore;
import dev.skald.core.state.Rows;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SagaRowTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 100})
  void aBatchWeighsAllThatASagaWithStalledCallsWrites(int calls) {
    String reason = "障".repeat(500);
    Address address = new Address("trip", "t");
    RunningSaga saga = new RunningSaga(address);
    saga.reason = saga.stall = reason;
    for (int i = 0; i < calls; i++) {
      Branch call = new Branch(i, i, Branch.Kind.CALL, new Address("airline", ""));
      call.stall = reason;
      call.time = Long.MAX_VALUE;
      call.failures = Integer.MAX_VALUE;
      saga.branches.add(call);
    }
    Rows rows = new Rows(new CommittedState(new MapStore()));
    Output encoded = new Output(64);

    rows.put(saga.key(), saga);
    saga.writeTo(encoded);

    assertThat(rows.weight()).isGreaterThan(encoded.size());
  }

  @Test
  void aKeptInputIsWeighedAndComesBack() {
    EndedSaga saga = new EndedSaga(new Address("trip", "t"));
    saga.status = SagaRow.Status.COMPLETED;
    saga.keptInput = new KeptInput(new byte[5000], 7, 2);
    Output encoded = new Output(64);
    saga.writeTo(encoded);

    assertThat(saga.encodedSize(new Output(64))).isGreaterThanOrEqualTo(encoded.size());
    assertThat(((EndedSaga) SagaRow.read(saga.address, new Input(encoded.toBytes()))).keptInput)
        .usingRecursiveComparison()
        .isEqualTo(saga.keptInput);
  }

  @Test
  void aRowThatIsLargerThanABatchLeavesRoomForItsOtherReplies() {
    BatchContext context =
        new BatchContext(new LoneShard(Topology.even(1, 1).shards().getFirst()).replica());
    for (String id : List.of("first", "second")) {
      assertThat(context.batch.hasRoomFor(WorkClass.NEW)).isTrue();
      Address address = new Address("crawl", id);
      RunningSaga saga = new RunningSaga(address);
      for (int i = 0; i < 5000; i++) {
        saga.branches.add(
            new Branch(0, 0, Branch.Kind.OBJECT, new Address("page", "p".repeat(500) + i)));
      }
      context.rows.put(saga.key(), saga);
    }
    assertThat(context.batch.hasRoomFor(WorkClass.URGENT)).isFalse();
  }
}
