package dev.skald.core.object;

import dev.skald.core.context.Context;
import dev.skald.core.routing.Address;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import java.util.List;

/** Removes deleted objects' collections and schedules, a bounded number in each batch. */
final class Purger {
  private static final int ROWS_AT_ONCE = 1000;

  private final Context context;
  private final ScheduleBook schedules;
  private final DueQueue queue;
  private long lastBatch;

  Purger(Context context, ScheduleBook schedules) {
    this.context = context;
    this.schedules = schedules;
    queue = context.newQueue(Table.PURGE.key());
  }

  void add(ObjectRow object) {
    if (object.life != 0) {
      queue.add(Key.of(object.address.writeTo(queue.key(0)).i64(object.life)), Row.Raw.EMPTY);
    }
  }

  long nextDue() {
    return queue.nextDue();
  }

  void run() {
    Key next = queue.firstDue(0);
    if (next == null || lastBatch == context.rows.seals() || !context.hasRoom()) {
      return;
    }
    lastBatch = context.rows.seals();
    Input in = queue.rest(next);
    Address object = Address.read(in);
    long life = in.i64();
    List<Key> entries = context.rows.keys(Table.COLLECTION.key(object).i64(life), ROWS_AT_ONCE);
    List<Key> timed = context.rows.keys(Table.SCHEDULE.key(object).i64(life), ROWS_AT_ONCE);
    entries.forEach(context.rows::delete);
    timed.forEach(schedules::remove);
    if (entries.size() < ROWS_AT_ONCE && timed.size() < ROWS_AT_ONCE) {
      queue.remove(next);
    }
    context.hurry();
  }
}
