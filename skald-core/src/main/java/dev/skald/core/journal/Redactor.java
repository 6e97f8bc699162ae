package dev.skald.core.journal;

import dev.skald.core.context.BatchContext;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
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

  /**
   * Until when an owner may still be read or purged, or 0 if it is a saga that has gone. The end of
   * time for an object, whose entries are never blanked.
   */
  public ToLongFunction<Address> keptUntil = owner -> Long.MAX_VALUE;

  Redactor(BatchContext context, Journal journal) {
    this.context = context;
    this.journal = journal;
    queue = context.newQueue(Table.REDACTION.key());
  }

  /** Has the entries from {@code head} back to the first blanked. */
  public void add(Address owner, Head head) {
    forEachChain(owner, head, newest -> add(owner, newest, 0));
  }

  /** The same for one of very many journals. Each block is then rewritten once for them all. */
  public void addInBulk(Address owner, Head head) {
    forEachChain(owner, head, newest -> addRanked(owner, newest));
  }

  /** Gives the head and the target of each bridge, and removes the bridges. */
  private void forEachChain(Address owner, Head head, Consumer<Head> action) {
    action.accept(head);
    for (Head target : journal.bridges.of(owner)) {
      action.accept(target);
      journal.bridges.remove(owner, target);
    }
  }

  private void addRanked(Address owner, Head head) {
    add(owner, head, LAST_RANK - head.batch());
  }

  /**
   * Notes an entry that outlasts the one after it, which expires at that time. Its bridge goes when
   * it expires itself. A saga's is blanked sooner if no purge can reach it any more.
   */
  void outlasts(Address owner, Head entry, long time) {
    if (context.rows.writes(Format.V7)) {
      journal.bridges.add(owner, entry);
    } else if (keptUntil.applyAsLong(owner) == Long.MAX_VALUE) {
      return; // Release 0.6.0 blanks whatever is queued here.
    }
    add(owner, entry, time);
  }

  private void review(Address owner, Head head) {
    Block block = journal.load(head.retentionSeconds(), head.batch());
    if (block == null || block.expiry() <= context.passed()) {
      journal.bridges.remove(owner, head);
      return;
    }
    long kept = keptUntil.applyAsLong(owner);
    if (kept == Long.MAX_VALUE || (kept != 0 && journal.bridges.of(owner).contains(head))) {
      add(owner, head, Math.min(kept, block.expiry()));
    } else {
      journal.bridges.remove(owner, head);
      addRanked(owner, head);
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
      Head head = Head.read(in);
      if (queue.due(next) == 0) {
        add(owner, journal.blank(head), 0);
      } else if (queue.due(next) <= LAST_RANK) {
        addRanked(owner, journal.blank(head));
      } else {
        review(owner, head);
      }
    }
  }
}
