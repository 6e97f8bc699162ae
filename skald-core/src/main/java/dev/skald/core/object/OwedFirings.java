package dev.skald.core.object;

import dev.skald.core.context.TurnContext;
import dev.skald.core.object.schedule.ScheduleBook.Due;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.usercode.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Fires, ahead of their place in the queue, the occurrences that a turn would otherwise replace.
 *
 * <p>The true time lies between {@code reached} and {@code now}, which are about a round trip
 * apart. An occurrence between them can't fire, since it might be early, and can't be dropped from
 * a turn that is dated after it. So that turn is held in its object's line until its own time has
 * been reached. See journal/owed-occurrences.md.
 */
final class OwedFirings {
  /** A turn that would be held for longer than this fails, and blames the clocks. */
  private static final long MOST_HELD_MILLIS = 250;

  // A turn may cause this many firings however long they take, and more within this time.
  private static final int ASSURED_FIRINGS = 16;
  private static final long MOST_NANOS = 25_000_000;

  private final TurnContext context;
  private final ScheduleOrder order;
  private final Firings firings;
  private final SlowTurns slow;

  OwedFirings(TurnContext context, ScheduleOrder order, Firings firings, SlowTurns slow) {
    this.context = context;
    this.order = order;
    this.firings = firings;
    this.slow = slow;
  }

  /** Fires what is owed before the turn, whose handler must then be run again. */
  void fireBefore(ObjectRow object, BufferedTurn turn) throws Failure {
    long began = context.loop.nanos();
    for (int tries = 0; ; tries++) {
      Due owed = order.firstOwed(object, turn, null);
      if (owed == null) {
        return;
      }
      if (owed.occurrence() > context.time.reached()) {
        long delay = turn.time() - context.time.reached();
        if (delay <= MOST_HELD_MILLIS) {
          slow.hold(object.address, owed.code(), delay);
        }
        throw ScheduleOrder.mustFireFirst(
            owed, "the shard's replicas do not yet agree that it is due, so check their clocks");
      }
      if (tries > 0 && !hasRoom(tries, began)) {
        throw ScheduleOrder.mustFireFirst(owed, "its object's schedules are still catching up");
      }
      Due first = order.firstOfItsObject(owed);
      try {
        Due next = first == null ? null : fire(object, first);
        while (next != null && hasRoom(++tries, began)) {
          next = fire(object, next);
        }
      } catch (Failure failure) {
        // Later schedules pass one that has thrown, and an undo moves a deletion that awaits it.
        Due still = order.firstOwed(object, turn, null);
        if (still != null && isSame(order.firstOfItsObject(still), first)) {
          throw ScheduleOrder.mustFireFirst(owed, failure.reason());
        }
      }
    }
  }

  private static boolean isSame(@Nullable Due one, @Nullable Due other) {
    return one != null && other != null && one.timer().equals(other.timer());
  }

  private boolean hasRoom(int tries, long began) {
    return context.batch.hasRoomFor(WorkClass.URGENT)
        && (tries < ASSURED_FIRINGS || context.loop.nanos() - began < MOST_NANOS);
  }

  /** Fires an occurrence, unless it would replace another that is owed, which it then gives. */
  private @Nullable Due fire(ObjectRow object, Due due) throws Failure {
    String name = "the schedule \"" + due.timer().name() + "\"";
    if (context.slowCode.isSlow(due.code(), object.address)) {
      if (order.stallOf(due) != null) {
        throw Failure.notNow(name + " is stalled");
      }
      slow.putAhead(object.address, due.code(), () -> firings.fireIfUnchanged(due));
      throw Failure.notNow(name + " has a slow handler");
    }
    slow.enterTurn();
    try {
      return firings.fireNow(object, due);
    } catch (Failure failure) {
      throw Failure.notNow(name + " is stalled: " + failure.reason());
    } finally {
      slow.leaveTurn();
    }
  }
}
