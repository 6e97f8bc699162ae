package dev.skald.core.leader;

import dev.skald.core.context.Context;
import dev.skald.core.saga.SagaEngine;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Goes through a shard once whenever another build leads it. Stalled work is tried again at once,
 * since this build may have what it lacked. Running sagas whose plan this build lacks are listed as
 * stalled, even those that only wait for a signal.
 */
final class BuildChange {
  private static final int ROWS_PER_TICK = 128;
  private static final Key LAST_BUILD = Key.of(Table.LAST_BUILD.key());

  private final Context context;
  private final Consumer<StalledWork.Item> retry;
  private final byte[] digest;
  private final TableWalk stalledWalk;
  private final TableWalk sagaWalk;
  private boolean done;

  BuildChange(Context context, SagaEngine sagas, Consumer<StalledWork.Item> retry) {
    this.context = context;
    this.retry = retry;
    stalledWalk = new TableWalk(context, Table.STALLED, ROWS_PER_TICK, this::retryStalled);
    sagaWalk =
        new TableWalk(
            context,
            sagas.counts()::page,
            Table.SAGA_INPUT,
            ROWS_PER_TICK,
            key -> sagas.listIfPlanIsMissing(Address.read(key.from(Table.OWNER_AT))));
    digest = new Output(8).i64(context.env.catalog().digest()).toBytes();
    Row.Raw last = context.rows.get(LAST_BUILD, Row.Raw::read);
    done = last != null && Arrays.equals(last.bytes(), digest);
    if (last != null && !done) {
      // If the old build leads again before this pass ends, it must check the sagas begun since.
      context.rows.delete(LAST_BUILD);
    }
  }

  void tick() {
    if (!done && stalledWalk.advance() && sagaWalk.advance()) {
      done = true;
      context.rows.put(LAST_BUILD, new Row.Raw(digest));
    }
  }

  private void retryStalled(Key key) {
    StalledWork.Item item = context.rows.get(key, StalledWork.Item::read);
    // Code that hung waits for an operator, and outside calls keep to their own pace.
    if (item != null
        && item.kind() != StalledWork.Kind.HANDLER
        && item.kind() != StalledWork.Kind.CALL) {
      retry.accept(item);
    }
  }
}
