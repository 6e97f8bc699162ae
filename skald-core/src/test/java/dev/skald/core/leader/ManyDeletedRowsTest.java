package dev.skald.core.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.RefusedMessages;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.BatchContext;
import dev.skald.core.context.Context;
import dev.skald.core.context.LoneShard;
import dev.skald.core.port.PartialStore;
import dev.skald.core.port.Position;
import dev.skald.core.request.Response;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** An object once had millions of refused messages, and the store still has their tombstones. */
class ManyDeletedRowsTest {
  private static final Address OWNER = new Address("box", "a");
  private static final int STRETCHES = 10_000;

  /** Each key stands for some hundreds of deleted rows. */
  private static final class Tombstones extends PartialStore {
    final TreeSet<byte[]> stretches = new TreeSet<>(Arrays::compareUnsigned);
    int passed;

    @Override
    public Position position() {
      return Position.NONE;
    }

    @Override
    public byte[] get(byte[] key) {
      return null;
    }

    @Override
    public void scan(byte[] from, byte[] to, RowVisitor visitor) {
      for (byte[] reached : stretches.subSet(from, false, to, false)) {
        passed++;
        if (!visitor.passedDeleted(reached)) {
          return;
        }
      }
    }
  }

  private final Tombstones store = new Tombstones();
  private final LoneShard shard = new LoneShard(Topology.even(1, 1).shards().getFirst(), store);

  private void bury(Table table) {
    for (int i = 0; i < STRETCHES; i++) {
      store.stretches.add(table.key(OWNER).i32(i).toBytes());
    }
  }

  @Test
  void itsDeletionPassesFewOfThem() {
    bury(Table.REFUSED_MESSAGE);
    RefusedMessages refused = new RefusedMessages(new BatchContext(shard.replica()));

    refused.erase(OWNER);

    assertThat(store.passed).isBetween(1, STRETCHES / 100);
    assertThat(refused.anyToErase()).as("a message may lie behind them").isTrue();
  }

  @Test
  void aRetryPassesThemInStepsAndFindsWhatLiesBehind() {
    bury(Table.STALLED);
    Context context = shard.newContext();
    context.stalledWork.report(OWNER, StalledWork.Kind.REFUSED, "r1", "no", 1, Bytes.EMPTY);
    List<String> retried = new ArrayList<>();
    List<Response> answers = new ArrayList<>();
    Retries retries = new Retries(context);

    retries.begin(
        OWNER,
        item -> {
          retried.add(item.name());
          return null;
        },
        answers::add);
    assertThat(store.passed).isBetween(1, STRETCHES / 100);

    context.slice.begin(WorkClass.CONTROL, shard.nanos(), Long.MAX_VALUE);
    retries.run();
    assertThat(answers).hasSize(1);
    assertThat(retried).containsExactly("r1");
  }
}
