package dev.skald.core.saga;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.model.Address;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Key;
import dev.skald.core.state.MapStore;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Output;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SagaRowTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 100})
  void aBatchWeighsAllThatASagaWithStalledCallsWrites(int calls) {
    String reason = "障".repeat(500);
    Address address = new Address("trip", "t");
    SagaRow saga = new SagaRow(address, Key.of(Table.SAGA.key(address)));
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

    rows.put(saga.key, saga);
    saga.writeTo(encoded);

    assertThat(rows.weight()).isGreaterThan(encoded.size());
  }
}
