package dev.skald.core.saga;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call that an earlier release made is undone under the key which that release would give. */
class OldDetailTest {
  @ParameterizedTest
  @CsvSource({"0, 16139ff20000000000000007-1", "255, 16139ff200000000000000ff-0"})
  void itKeepsItsKeyAndHasItWhenWrittenAgain(long nameOfFormat3, String key) {
    Address address = new Address("order", "c1");
    RunningSaga saga = new RunningSaga(address);
    saga.nonce = 7;
    saga.branches.add(new Branch(0, 0, Branch.Kind.OBJECT, address));
    saga.branches.add(new Branch(1, 1, Branch.Kind.CALL, new Address("bank", "")));
    Output old = new Output(32).string("charge").bytes(new byte[3]).bytes(new byte[2]);
    if (nameOfFormat3 != 0) {
      old.i64(nameOfFormat3);
    }

    SagaStore.Detail detail = SagaStore.Detail.read(new Input(old.toBytes()), saga, 1);
    detail.writeTo(old.clear());

    assertThat(requireNonNull(detail.callKey()).text()).isEqualTo(key);
    assertThat(SagaStore.Detail.read(new Input(old.toBytes()), saga, 1))
        .usingRecursiveComparison()
        .isEqualTo(detail);
  }
}
