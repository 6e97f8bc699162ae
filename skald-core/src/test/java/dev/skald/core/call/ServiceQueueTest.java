package dev.skald.core.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.StepKey;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Context;
import dev.skald.core.context.LoneShard;
import dev.skald.core.identity.CallKey;
import dev.skald.core.state.Key;
import dev.skald.core.state.MapStore;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

/** The upper half of a split, which starts with the calls and the totals of both. */
class ServiceQueueTest {
  private static final int CALLS = 40_000;
  private static final int RATE = 100;

  private final ShardSpec upper = Topology.even(1, 2).shards().getLast();
  private final MapStore store = new MapStore();
  private final LoneShard shard = new LoneShard(upper, store);
  private final Deque<Key> own = new ArrayDeque<>();

  @Test
  void itCountsItsOwnCallsAPageAtATimeWhileCallsComeAndGoAndLeadersChange() {
    inherit();
    Context context = shard.newContext();
    ServiceQueue queue = new ServiceQueue(context, "mail", new ResidentCalls());
    assertThat(store.rowsScanned).isLessThan(CALLS / 4);

    for (int page = 0; queue.isCounting(); page++) {
      queue.remove(own.removeFirst());
      queue.remove(own.removeLast());
      own.addFirst(queue.add(CallQueue.NEW, page % 2 == 0 ? 0 : CALLS, call(own(), CALLS + page)));
      queue.countPage();
      shard.commit(context);
      if (page == 3) {
        context = shard.newContext();
        queue = new ServiceQueue(context, "mail", new ResidentCalls());
      }
    }

    ServiceQueue next = new ServiceQueue(shard.newContext(), "mail", new ResidentCalls());
    assertThat(next.isCounting()).isFalse();
    assertThat(next.size(CallQueue.NEW)).isEqualTo(own.size());
    assertThat(next.size(CallQueue.RETRIES)).isZero();
    assertThat(next.inheritedPace().normalRate()).isEqualTo(RATE / 2);
  }

  private void inherit() {
    for (int i = 0; i < CALLS; i++) {
      Call call = call(new Address("list", "l" + i), i);
      Output key =
          call.key().writeTo(Table.CALL.key().string("mail").u8(CallQueue.NEW.ordinal()).i64(i));
      Output value = new Output(64);
      call.writeTo(value);
      store.preload(key, value.toBytes());
      if (upper.holds(call.owner().hash())) {
        own.add(Key.of(key));
      }
    }
    Output totals = new Output(32).varint(RATE).varint(Topology.HASHES).varint(0);
    for (CallQueue kind : CallQueue.values()) {
      totals.varint(kind == CallQueue.NEW ? CALLS : 0);
    }
    store.preload(Table.SERVICE.key().string("mail"), totals.toBytes());
    store.preload(Table.SWEEP.key(), Table.META.key().toBytes());
  }

  private Address own() {
    for (int i = 0; ; i++) {
      Address owner = new Address("list", "l" + i);
      if (upper.holds(owner.hash())) {
        return owner;
      }
    }
  }

  private static Call call(Address owner, int number) {
    return Call.of(
        owner,
        new StepKey(number, 0),
        Call.Purpose.ACTION,
        "send",
        Bytes.EMPTY,
        Bytes.EMPTY,
        null,
        new CallKey(0, number, 0, CallKey.Status.SOLE),
        0);
  }
}
