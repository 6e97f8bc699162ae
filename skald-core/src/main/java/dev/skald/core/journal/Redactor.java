package dev.skald.core.journal;

import dev.skald.core.context.BatchContext;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import org.jspecify.annotations.Nullable;

/**
 * Blanks the bodies and results in a journal, an entry at a time. Entries share their blocks with
 * those of other owners, so nothing else would remove them before their retention ends.
 */
public final class Redactor {
  /**
   * Due times up to this one, in 1987, only rank the rows of {@link #addInBulk}, the newest batch
   * first.
   */
  private static final long LAST_RANK = 1L << 39;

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
    add(owner, head, 0);
  }

  /** The same for one of very many journals. Each block is then rewritten once for them all. */
  public void addInBulk(Address owner, Head head) {

    add(owner, head, LAST_RANK - head.batch());
  }

  /**
   * Notes that {@code next} has been appended to {@code head}. If it has a shorter retention, the
   * older entries outlast the only way to reach them, so they are blanked when that is lost.
   */
  public void appended(Address owner, Head head, Head next) {
    if (next.retentionSeconds() < head.retentionSeconds()) {
      add(owner, head, context.now() + 1000L * next.retentionSeconds());
    }
  }

  private void add(Address owner, Head head, long due) {
    if (head.number() > 0) {
      Key key = Key.of(head.writeTo(owner.writeTo(queue.key(due))));
      if (context.rows.get(key, Row.Raw::read) == null) {
        queue.add(key, Row.Raw.EMPTY);
      }
    }
  }

  private @Nullable Key firstDue() {
    return queue.firstDue(Math.max(LAST_RANK, context.passed()));
  }

  public boolean hasWork() {
    return firstDue() != null;
  }

  /** Unlike {@link #hasWork}, it allows for work that the queue has not found yet. */
  public boolean isDone() {
    return queue.nextDue() > Math.max(LAST_RANK, context.passed());
  }

  public void run() {
    for (Key next; (next = firstDue()) != null && context.hasRoom(); ) {
      Input in = queue.rest(next);
      Address owner = Address.read(in);
      queue.remove(next);
      Head previous = journal.blank(Head.read(in));
      if (queue.due(next) == 0) {
        add(owner, previous);
      } else {
        addInBulk(owner, previous);
      }
    }
  }
}
