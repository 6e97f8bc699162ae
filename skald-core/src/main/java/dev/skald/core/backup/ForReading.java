package dev.skald.core.backup;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;

/**
 * The row of a shard that was restored beside a cluster which still runs. Its calls would repeat
 * that cluster's, so they can never be released.
 */
public final class ForReading {
  private static final Key KEY = Key.of(Table.BACKUP.key().u8(23));

  private ForReading() {}

  public static boolean isIn(Rows rows) {
    return rows.get(KEY, Row.Raw::read) != null;
  }

  /** A later restore of the copy decides afresh. */
  public static void set(Rows rows, boolean forReading) {
    if (forReading) {
      rows.put(KEY, new Row.Raw(new byte[1]));
    } else {
      rows.delete(KEY);
    }
  }
}
