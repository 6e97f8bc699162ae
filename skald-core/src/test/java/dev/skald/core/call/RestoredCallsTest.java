package dev.skald.core.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.backup.Restoration;
import dev.skald.core.channel.StepKey;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Context;
import dev.skald.core.context.LoneShard;
import dev.skald.core.model.Address;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Bytes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.2.0 stored a restored cluster's calls with no doubt until their first attempts. */
class RestoredCallsTest {
  private record Owners(long sagaStart) implements Calls.Listener {
    @Override
    public void applied(String service, Call call, byte[] result) {}

    @Override
    public void refused(String service, Call call, String reason) {}

    @Override
    public void gaveUp(String service, Call call, String reason) {}

    @Override
    public void unsent(Call step, long ticket) {}

    @Override
    public long deadline(Call step) {
      return Long.MAX_VALUE;
    }

    @Override
    public long startOfSaga(Call step) {
      return sagaStart;
    }

    @Override
    public void stalled(Call call, String reason) {}
  }

  private static final long BACKUP_AT = 1000;

  /** An action begins when it is queued, and a saga's call with its saga. */
  @ParameterizedTest
  @CsvSource({"ACTION, true", "ACTION, false", "STEP, true", "STEP, false", "UNDO, true"})
  void aCallIsDatedToTheBackupIfItsWorkBeganBeforeTheRelease(Call.Purpose purpose, boolean before) {
    LoneShard shard = new LoneShard(Topology.even(1, 1).shardOf(0));
    Context old = shard.newContext();
    shard.beginRound(old, 0);
    long now = old.passed();
    long beganAt = purpose == Call.Purpose.ACTION ? now : now - 60_000;
    Restoration.begin(old.rows, BACKUP_AT, 1);
    Restoration.load(old.rows).release(old.rows, before ? beganAt + 1 : beganAt - 1);
    Address owner = new Address("order", "o");
    Call call = Call.of(owner, new StepKey(1, 0), purpose, "pay", Bytes.EMPTY, Bytes.EMPTY, null);
    Calls queued = new Calls(old);
    queued.add("bank", call, now);
    shard.commit(old);

    Context next = shard.newContext();
    Calls calls = new Calls(next);
    for (int round = 0; round < 10; round++) {
      shard.beginRound(next, 100);
      calls.dispatch(new Owners(beganAt));
    }

    Key row = next.rows.keys(Table.CALL.key(), 1).getFirst();
    History history = next.rows.require(row, Call::read).history();
    assertThat(history.firstAt())
        .isBetween(before ? BACKUP_AT : now, before ? BACKUP_AT : next.passed());
  }
}
