package dev.skald.core.saga;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.Lane;
import dev.skald.core.digest.RequestDigest;
import dev.skald.core.identity.OldKeys;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldSagaRowTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunningSagaKeepsEveryFieldAndHasThemWhenWrittenAgain(boolean format3) {
    Output old = new Output(128).i64(Long.MAX_VALUE).u8(0).i64(11).varint(0);
    old.string("").string("").string("").varint(1).varint(0).string("approve").i64(12);
    old.i64(7).varint(2).i32(99).varint(30_000).bool(true);
    old.varint(1000).varint(900).varint(31_000).varint(2).varint(500).varint(1);
    old.varint(1).varint(1).u8(1).string("bank").string("");
    old.u8(3).bool(false).varint(1500).varint(4).string("no answer");
    old.string("no plan").varint(3).varint(2000).bool(true).bool(true).string("trace");
    if (format3) {
      old.u8(2 | 4 | 8).i64(21).i64(22).i64(-1).varint(5);
      old.varint(1).varint(2).varint(1100).string("waits").bool(true);
    }

    Address address = new Address("order", "c1");
    RunningSaga saga = (RunningSaga) SagaRow.read(address, new Input(old.toBytes()));
    saga.writeTo(old.clear());

    assertThat(saga.digest).isEqualTo(RequestDigest.ofEarlierRelease(11, format3 ? 21 : 0));
    assertThat(saga.signals)
        .containsExactly(
            new SagaRow.Signal(
                0,
                "approve",
                RequestDigest.ofEarlierRelease(12, format3 ? 22 : 0),
                UnusedSignals.Use.SETTLED,
                false));
    assertThat(saga)
        .extracting("nonce", "phaseAt", "wakeAt", "stall", "retryAt", "trace", "epoch")
        .containsExactly(
            7L, 900L, 31_000L, "no plan", 2000L, "trace", format3 ? OldKeys.DOUBTED : 0);
    assertThat(saga.lane()).as("its steps may still be on their way there").isEqualTo(Lane.EVENTS);
    assertThat(saga.deadline()).isEqualTo(31_000);
    assertThat(saga.branches.getFirst())
        .extracting("kind", "state", "time", "stall")
        .containsExactly(Branch.Kind.CALL, Branch.State.IN_DOUBT, 1500L, "no answer");
    assertThat(saga.deferred)
        .isEqualTo(format3 ? new DeferredMessages.Queue(1, 2, 1100, "waits", true) : null);
    assertThat(SagaRow.read(address, new Input(old.toBytes())))
        .usingRecursiveComparison()
        .isEqualTo(saga);
  }
}
