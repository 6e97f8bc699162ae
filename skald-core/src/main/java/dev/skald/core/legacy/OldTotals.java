package dev.skald.core.legacy;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;

/** Keeps the normal rate from format 1's totals of a service, and has its calls counted again. */
final class OldTotals implements Migration.Step {
  /** They ran from the normal rate to the shard's size. Later formats have more. */
  private static final int NUMBERS = 5;

  @Override
  public Table table() {
    return Table.SERVICE;
  }

  @Override
  public void convert(Migration batch, Key key) {
    List<Long> numbers = new ArrayList<>();
    for (Input in = new Input(batch.rows.require(key, Row.Raw::read).bytes());
        in.remaining() > 0; ) {
      numbers.add(in.varlong());
    }
    if (numbers.size() == NUMBERS) {
      // No leader trusts the counts of a shard of another size.
      Output totals = new Output(16).varint(2 * numbers.getFirst()).varint(2 * numbers.getLast());
      batch.rows.put(key, new Row.Raw(totals.varint(0).finish()));
    }
  }
}
