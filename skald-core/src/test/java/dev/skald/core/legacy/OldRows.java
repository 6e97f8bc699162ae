package dev.skald.core.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Inbox;
import dev.skald.core.channel.Lane;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.ReplyTo;
import dev.skald.core.channel.StepKey;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.BatchContext;
import dev.skald.core.context.LoneShard;
import dev.skald.core.legacy.keys.OldKeys;
import dev.skald.core.model.Address;
import dev.skald.core.model.SagaModel;
import dev.skald.core.port.Position;
import dev.skald.core.routing.Leaders;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Gives a shard an earlier release's rows, and migrates them. */
public final class OldRows {
  private OldRows() {}

  public static BatchContext migrated(LoneShard shard, Map<Output, Output> oldRows) {
    CommittedState state = shard.replica().state();
    Rows rows = new Rows(state);
    oldRows.forEach((key, value) -> rows.put(Key.of(key), new Row.Raw(value.toBytes())));
    state.apply(new Position(1, 1), MigrationTest.asOldRelease(rows.seal(0)));
    Migration.preview(state, shard.replica().shard());
    return new BatchContext(shard.replica());
  }

}
