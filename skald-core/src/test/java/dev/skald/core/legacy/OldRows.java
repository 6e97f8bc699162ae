package dev.skald.core.legacy;

import dev.skald.core.context.BatchContext;
import dev.skald.core.context.LoneShard;
import dev.skald.core.port.Position;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.model.wire.Output;
import java.util.Map;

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
