package dev.skald.core.legacy;

import dev.skald.core.identity.Names;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;

/** Marks the id of every saga that is still stored as used, for ever. */
final class KeepSagaIds implements Migration.Step {
  @Override
  public Table table() {
    return Table.SAGA;
  }

  @Override
  public void convert(Migration batch, Key key) {
    if (batch.loop == null) {
      return; // A preview is only of unfinished work.
    }
    Names names = new Names(batch.rows, batch.loop);
    names.use(names.rowOf(Address.read(key.from(Table.OWNER_AT))));
  }
}
