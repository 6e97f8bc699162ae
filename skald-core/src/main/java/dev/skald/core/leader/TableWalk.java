package dev.skald.core.leader;

import static java.util.Objects.requireNonNullElse;

import dev.skald.core.context.Context;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Table;
import java.util.function.Consumer;

/** One pass over a table's keys, spread over as many batches as it needs. */
final class TableWalk {
  private final Context context;
  private final KeyPage.Source source;
  private final Key end;
  private final int rowsAtOnce;
  private final Consumer<Key> visitor;
  private Key from;
  private boolean ended;

  TableWalk(Context context, Table table, int rowsAtOnce, Consumer<Key> visitor) {
    this(context, context.rows::page, table, rowsAtOnce, visitor);
  }

  TableWalk(
      Context context, KeyPage.Source source, Table table, int rowsAtOnce, Consumer<Key> visitor) {
    this.source = source;
    this.context = context;
    this.rowsAtOnce = rowsAtOnce;
    this.visitor = visitor;
    from = Key.of(table.key());
    end = from.endOfPrefix();
  }

  /** Visits the next keys while the batch has room, and returns whether the pass has ended. */
  boolean advance() {
    if (ended) {
      return true;
    }
    KeyPage page = source.page(from, end, rowsAtOnce);
    for (Key key : page.keys()) {
      if (!context.batch.hasRoomFor(WorkClass.BULK)) {
        return false;
      }
      visitor.accept(key);
      from = key.next();
    }
    ended = page.next() == null;
    from = requireNonNullElse(page.next(), end);
    return ended;
  }
}
