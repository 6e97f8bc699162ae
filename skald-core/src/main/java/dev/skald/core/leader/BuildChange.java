package dev.skald.core.leader;

import dev.skald.core.context.Context;
import dev.skald.core.context.Troubles;
import dev.skald.core.model.Address;
import dev.skald.core.saga.SagaEngine;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Output;
import java.util.Arrays;
import java.util.List;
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
  private final SagaEngine sagas;
  private final Consumer<Troubles.Trouble> retry;
  private final byte[] digest;
  private Table table = Table.TROUBLE;
  private Key from = Key.of(table.key());
  private boolean done;

  BuildChange(Context context, SagaEngine sagas, Consumer<Troubles.Trouble> retry) {
    this.context = context;
    this.sagas = sagas;
    this.retry = retry;
    digest = new Output(8).i64(context.env.catalog().digest()).toBytes();
    Row.Raw last = context.rows.get(LAST_BUILD, Row.Raw::read);
    done = last != null && Arrays.equals(last.bytes(), digest);
    if (last != null && !done) {
      // Should that build return before this has ended, it must look at what this one has started.
      context.rows.delete(LAST_BUILD);
    }
  }

  void tick() {
    if (done) {
      return;
    }
    List<Key> keys = context.rows.keys(from, Key.of(table.key()).endOfPrefix(), ROWS_PER_TICK);
    for (Key key : keys) {
      if (!context.batch.hasRoomFor(WorkClass.BACKGROUND)) {
        return;
      }
      visit(key);
      from = key.next();
    }
    if (keys.size() < ROWS_PER_TICK && table == Table.TROUBLE) {
      table = Table.SAGA_INPUT;
      from = Key.of(table.key());
      tick();
    } else if (keys.size() < ROWS_PER_TICK) {
      done = true;
      context.rows.put(LAST_BUILD, new Row.Raw(digest));
    }
  }

  private void visit(Key key) {
    if (table == Table.SAGA_INPUT) {
      sagas.listIfPlanIsMissing(Address.read(key.from(Table.OWNER_AT)));
      return;
    }
    Troubles.Trouble trouble = context.rows.get(key, Troubles.Trouble::read);
    // Code that hung waits for an operator, and outside calls keep to their own pace.
    if (trouble != null
        && trouble.kind() != Troubles.Kind.HANDLER
        && trouble.kind() != Troubles.Kind.CALL) {
      retry.accept(trouble);
    }
  }
}
