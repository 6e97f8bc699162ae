package dev.skald.core.saga;

import dev.skald.core.context.TurnContext;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import org.jspecify.annotations.Nullable;

/** Removes the rows of ended sagas' {@link FinalPages}, a few at a time. */
public final class SpentPages {
  private static final int ROWS_AT_ONCE = 256;

  /** Where the scan for one entry of the queue goes on, past all that it has removed. */
  private record Cursor(Key entry, Key from) {}

  private final TurnContext context;
  private final DueQueue queue;
  private @Nullable Cursor cursor;

  SpentPages(TurnContext context) {
    this.context = context;
    queue = context.newQueue(Table.SPENT_PAGES.key());
  }

  void add(RunningSaga ended) {
    if (ended.pages != null) {
      queue.add(Key.of(ended.address.writeTo(queue.key(0)).i64(ended.nonce)), Row.Raw.EMPTY);
    }
  }

  long nextDue() {
    return queue.nextDue();
  }

  public boolean hasWork() {
    return queue.firstDue(0) != null;
  }

  public void run() {
    for (Key entry; (entry = queue.firstDue(0)) != null && context.hasRoom(); ) {
      Input in = queue.rest(entry);
      RunningSaga saga = new RunningSaga(Address.read(in));
      saga.nonce = in.i64();
      Key from =
          cursor != null && cursor.entry.equals(entry)
              ? cursor.from
              : Key.of(SagaStore.partKey(saga, FinalPages.PAGES));
      Key end = Key.of(SagaStore.partKey(saga, FinalPages.DETAILS)).endOfPrefix();
      KeyPage found = context.rows.page(from, end, ROWS_AT_ONCE);
      found.keys().forEach(context.rows::delete);
      Key next = found.next();
      cursor = next == null ? null : new Cursor(entry, next);
      if (next == null) {
        queue.remove(entry);
      }
    }
  }
}
