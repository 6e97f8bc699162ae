package dev.skald.core.leader;

import dev.skald.core.backup.LastBuild;
import dev.skald.core.context.Context;
import dev.skald.core.saga.SagaEngine;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import java.util.function.Consumer;

/**
 * Goes through a shard once whenever another build leads it. Stalled work is tried again at once,
 * since this build may have what it lacked. Running sagas whose plan this build lacks are listed as
 * stalled, even those that only wait for a signal. Work in doubt waits for an operator again.
 */
final class BuildChange {
  private static final int ROWS_PER_TICK = 128;

  private final Context context;
  private final Consumer<StalledWork.Item> retry;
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
    if (LastBuild.differs(context.rows, context.catalog)) {
      context.restores.buildChanged();
    }
    done = LastBuild.hasGoneThrough(context.rows, context.catalog);
    if (!done) {
      // If the old build leads again before this pass ends, it must check the sagas begun since.
      LastBuild.put(context.rows, context.catalog, false);
    }
  }

  void tick() {
    if (!done && stalledWalk.advance() && sagaWalk.advance()) {
      done = true;
      LastBuild.put(context.rows, context.catalog, true);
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
