package dev.skald.core.leader;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.Placements;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;

/**
 * How each type's keys are placed in one shard's rows. The directory knows too, but a restored or
 * emptied node may come to lead before it has heard from it.
 */
final class StoredPlacements {
  private static final Key KEY = Key.of(Table.LAST_BUILD.key().u8(1));

  private StoredPlacements() {}

  /** Notes the build's new types. Throws IllegalStateException if it would not find the others. */
  static void admit(Catalog build, Rows rows) {
    Row.Raw row = rows.get(KEY, Row.Raw::read);
    Placements stored =
        row == null ? Placements.of(List.of()) : Placements.read(new Input(row.bytes()));
    Placements own = Placements.of(build.manifest().parts());
    stored.requireKeptBy(own);
    Placements all = stored.with(own);
    if (!all.equals(stored)) {
      rows.put(KEY, new Row.Raw(all.writeTo(new Output(64)).toBytes()));
    }
  }
}
