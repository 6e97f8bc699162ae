package dev.skald.core.legacy;

import dev.skald.core.backup.Restores;
import dev.skald.core.backup.Retention;
import dev.skald.core.identity.OldKeys;
import dev.skald.core.port.Settings;
import dev.skald.core.saga.SagaEngine;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;

/** Takes over the record of a restore that formats 2 and 3 kept, and the doubt of its sagas. */
public final class OldRestoration implements Migration.Step {
  private static final Key SECRET = Key.of(Table.BACKUP.key().u8(1));
  private static final Key RESTORATION = Key.of(Table.BACKUP.key().u8(2));

  /**
   * Those formats took any request for a possible repeat until a retention after calls were
   * released. A shard that is within that time at {@code now} is recovering.
   */
  public static void takeOver(Rows rows, long now) {
    if (rows.get(SECRET, Row.Raw::read) != null) {
      rows.delete(SECRET);
    }
    Row.Raw stored = rows.get(RESTORATION, Row.Raw::read);
    if (stored != null) {
      Input in = new Input(stored.bytes());
      long backupAt = in.varlong();
      long releasedAt = in.varlong();
      long retention = Retention.load(rows, 0).inForce();
      long repeatsFor = retention > 0 ? retention : Settings.DEFAULT.retention().toMillis();
      Restores restores = new Restores(rows);
      restores.inherit(backupAt, releasedAt, releasedAt < now - repeatsFor);
      restores.setHistory(in.i64());
      rows.delete(RESTORATION);
    }
  }

  @Override
  public void begin(Migration batch) {
    takeOver(batch.rows, batch.time);
  }

  @Override
  public Table table() {
    return Table.SAGA_INPUT;
  }

  /** They told a saga that was in doubt by the time of its start. */
  @Override
  public void convert(Migration batch, Key key) {
    Restores restores = new Restores(batch.rows);
    if (restores.doubts(OldKeys.DOUBTED) && !restores.recovering()) {
      Address saga = Address.read(key.from(Table.OWNER_AT));
      SagaEngine.setEpochIfStartedBy(batch.rows, saga, restores.releasedAt(), OldKeys.DOUBTED);
    }
  }
}
