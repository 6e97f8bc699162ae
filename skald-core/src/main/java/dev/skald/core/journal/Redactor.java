package dev.skald.core.journal;

import dev.skald.core.context.BatchContext;
import dev.skald.core.model.Address;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;

/**
 * Blanks the bodies and results in a journal, an entry at a time. Entries share their blocks with
 * those of other owners, so nothing else would remove them before their retention ends.
 */
public final class Redactor {
  private final BatchContext context;
  private final Journal journal;

  /** Each key ends in an owner, and the newest of its entries that is still to be blanked. */
  private final DueQueue queue;

  public Redactor(BatchContext context, Journal journal) {
    this.context = context;
    this.journal = journal;
    queue = context.newQueue(Table.REDACTION.key());
  }

  /** Has the entries from {@code head} back to the first blanked. */
  public void add(Address owner, Head head) {
    if (head.number() > 0) {
      Output key = head.writeTo(owner.writeTo(queue.key(0)));
      queue.add(Key.of(key), Row.Raw.EMPTY);
    }
  }

  public boolean hasWork() {
    return queue.firstDue(0) != null;
  }

  public void run() {
    for (Key next; (next = queue.firstDue(0)) != null && context.hasRoom(); ) {
      Input in = queue.rest(next);
      Address owner = Address.read(in);
      queue.remove(next);
      add(owner, journal.blank(Head.read(in)));
    }
  }
}
