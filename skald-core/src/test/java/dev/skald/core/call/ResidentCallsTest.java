package dev.skald.core.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.StepKey;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Context;
import dev.skald.core.context.LoneShard;
import dev.skald.core.identity.CallKey;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a call is resident, and when a row. The build has no such action, so each attempt fails. */
class ResidentCallsTest {
  /** So many new calls may be in flight. */
  private static final int WINDOW = 512;

  /** It ignores what it is told, and its sagas have no deadline and abandon nothing. */
  private static final Calls.Listener OWNERS =
      (Calls.Listener)
          Proxy.newProxyInstance(
              Calls.class.getClassLoader(),
              new Class<?>[] {Calls.Listener.class},
              (proxy, method, arguments) ->
                  method.getReturnType() == boolean.class ? (Object) false : Long.MAX_VALUE);

  private final LoneShard shard = new LoneShard(Topology.even(1, 1).shards().getFirst());
  private Context context = shard.newContext();
  private Calls calls = new Calls(context);

  @Test
  void aCallIsNoRowUntilAnAttemptHasFailed() {
    add(0, 10);
    round();
    assertThat(rows()).isEmpty();
    assertThat(resident()).isEqualTo(1);
    assertThat(calls.levels()).containsExactly(new Calls.ServiceLevels("bank", 1, 1, 0));

    round();
    assertThat(rows()).singleElement().matches(call -> call.stats().failures() == 1);
    assertThat(resident()).isZero();
  }

  @Test
  void theNextLeaderFindsAMarkedCallInDoubtUnderItsKey() {
    long ticket = add(0, 10);
    shard.commit(context);
    round();
    takeOver();
    assertThat(calls.drop("bank", ticket, new StepKey(0, 0))).isFalse();
    round();

    assertThat(rows()).singleElement().matches(call -> call.stats().inDoubt());
    assertThat(rows().getFirst().idempotencyKey()).isEqualTo("000000070000000000000000-0");
    round();
    assertThat(calls.inFlight()).isEqualTo(1);
  }

  @Test
  void aCallThatWaitsSpillsAfterASecondAndCanBeDroppedBeforeAndAfter() {
    long ticket = 0;
    for (int i = 0; i < WINDOW + 2; i++) {
      ticket = add(i, 10);
    }
    dispatch(0);
    dispatch(900);
    assertThat(rows()).isEmpty();
    assertThat(calls.drop("bank", ticket, new StepKey(WINDOW + 1, 0))).isTrue();

    dispatch(200);
    assertThat(rows()).hasSize(1);
    assertThat(calls.drop("bank", ticket, new StepKey(WINDOW, 0))).isTrue();
    assertThat(calls.drop("bank", ticket, new StepKey(0, 0))).isFalse();
    shard.commit(context);
    assertThat(rows()).isEmpty();
    assertThat(resident()).isEqualTo(WINDOW);
  }

  @Test
  void theOldestCallsSpillOnceTheyTakeTooMuchAndTheirAttemptsGoOn() {
    for (int i = 0; i < 3; i++) {
      add(i, context.mostResidentBytes * 2 / 5);
      dispatch(0);
      shard.commit(context);
    }
    dispatch(0);
    assertThat(rows()).map(call -> call.key().nonce()).containsExactly(0L);
    assertThat(calls.inFlight()).isEqualTo(3);

    for (int i = 0; i < 3; i++) {
      round();
    }
    assertThat(rows()).hasSize(3).allMatch(call -> call.stats().failures() == 1);
  }

  @Test
  void allSpillBeforeASplit() {
    add(0, 10);
    dispatch(0);
    add(1, 10);
    context.prepareSplit();
    context.endBatch();
    shard.commit(context);

    assertThat(rows()).map(call -> call.stats().inDoubt()).containsExactly(false, true);
    assertThat(resident()).isZero();
  }

  private long add(int number, int bytes) {
    shard.beginRound(context, 0);
    Call call =
        Call.of(
            new Address("sale", "s" + number),
            new StepKey(number, 0),
            Call.Purpose.STEP,
            "charge",
            new byte[bytes],
            Bytes.EMPTY,
            null,
            new CallKey(7, number, 0, CallKey.Status.SOLE),
            0);
    return calls.add("bank", call, context.now());
  }

  private void dispatch(long afterMillis) {
    shard.beginRound(context, afterMillis);
    calls.dispatch(OWNERS);
  }

  private void round() {
    shard.beginRound(context, 0);
    calls.settle(OWNERS);
    calls.dispatch(OWNERS);
    shard.commit(context);
  }

  private void takeOver() {
    context = shard.newContext();
    calls = new Calls(context);
  }

  private List<Call> rows() {
    Key first = Key.of(Table.CALL.key());
    return context.rows.page(first, first.endOfPrefix(), 1000).keys().stream()
        .map(row -> context.rows.require(row, Call::read))
        .toList();
  }

  /** As a replay finds them. */
  private int resident() {
    List<String> needs = new ArrayList<>();
    CallNeeds.ofResident(context.rows, needs::add);
    return needs.size();
  }
}
