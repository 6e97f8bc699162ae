package dev.skald.core.object;

import static java.util.Objects.requireNonNullElse;

import dev.skald.core.channel.RefusedMessages;
import dev.skald.core.context.TurnContext;
import dev.skald.core.object.schedule.ScheduleBook;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Removes deleted objects' collections, schedules and refused messages, a few at a time. */
final class Purger {
  private static final int ROWS_AT_ONCE = 256;

  private final TurnContext context;
  private final ScheduleBook schedules;
  private final RefusedMessages refused;
  private final DueQueue queue;

  /** The deletion that is being worked on. */
  private @Nullable Key current;

  /** Where its next scans begin. Beginning at the top would pass over all that has been removed. */
  private final Map<Table, Key> cursors = new EnumMap<>(Table.class);

  Purger(TurnContext context, ScheduleBook schedules, RefusedMessages refused) {
    this.refused = refused;
    this.context = context;
    this.schedules = schedules;
    queue = context.newQueue(Table.PURGE.key());
  }

  void add(ObjectRow object) {
    refused.erase(object.address);
    if (object.life != 0) {
      queue.add(Key.of(object.address.writeTo(queue.key(0)).i64(object.life)), Row.Raw.EMPTY);
    }
  }

  long nextDue() {
    return Math.min(queue.nextDue(), refused.nextErasureDue());
  }

  boolean hasWork() {
    return queue.firstDue(0) != null || refused.anyToErase();
  }

  void run() {
    refused.eraseSome();
    for (Key next; (next = queue.firstDue(0)) != null && context.hasRoom(); ) {
      if (!next.equals(current)) {
        current = next;
        cursors.clear();
      }
      Input in = queue.rest(next);
      Address object = Address.read(in);
      long life = in.i64();
      if (removeSome(Table.COLLECTION, object, life, context.rows::delete)
          && removeSome(Table.SCHEDULE, object, life, this::removeSchedule)) {
        queue.remove(next);
      }
    }
  }

  private void removeSchedule(Key row) {
    ScheduleBook.Due deleted = schedules.at(row);
    schedules.removeDeleted(deleted, ObjectRow.load(context.rows, deleted.timer().object()).life);
  }

  /** Returns whether none of the object's rows is left in that table. */
  private boolean removeSome(Table table, Address object, long life, Consumer<Key> remove) {
    Key first = Key.of(table.key(object).i64(life));
    KeyPage page =
        context.rows.page(cursors.getOrDefault(table, first), first.endOfPrefix(), ROWS_AT_ONCE);
    page.keys().forEach(remove);
    cursors.put(table, requireNonNullElse(page.next(), first.endOfPrefix()));
    return page.next() == null;
  }
}
