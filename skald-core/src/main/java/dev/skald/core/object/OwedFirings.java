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
 * a turn that is dated after it. So that turn is dated just before it. See
 * journal/owed-occurrences.md.
 */
final class OwedFirings {
  /** A turn is dated back by no more than this. Beyond it, it waits for the clocks. */
  private static final long MOST_DATED_BACK_MILLIS = 250;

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

  /** Fires what is owed before the turn, and gives the time at which to run its handler again. */
  long fireBefore(ObjectRow object, BufferedTurn turn) throws Failure {
    long began = context.loop.nanos();
    Due next = null;
    for (int tries = 0; ; tries++) {
      Due owed = order.firstOwed(object, turn, null);
      if (owed == null) {
        return Math.max(turn.time(), context.time.reached());
      }
      if (owed.occurrence() > context.time.reached()) {
        return justBefore(owed);
      }
      if (tries > 0 && !hasRoom(tries, began)) {
        throw ScheduleOrder.mustFireFirst(owed, "its object's schedules are still catching up");
      }
      Due first = next != null ? next : order.firstOfItsObject(owed);
      next = first == null ? null : fire(object, first, owed, turn);
    }
  }

  private boolean hasRoom(int tries, long began) {
    return context.batch.hasRoomFor(WorkClass.URGENT)
        && (tries < ASSURED_FIRINGS || context.loop.nanos() - began < MOST_NANOS);
  }

  private long justBefore(Due owed) throws Failure {
    if (context.now() - owed.occurrence() >= MOST_DATED_BACK_MILLIS) {
      throw ScheduleOrder.mustFireFirst(
          owed, "the shard's replicas do not yet agree that it is due, so check their clocks");
    }
    return owed.occurrence() - 1;
  }

  /** Fires {@code first}, which is {@code owed} or precedes it. Gives what must precede that. */
  private @Nullable Due fire(ObjectRow object, Due first, Due owed, BufferedTurn turn)
      throws Failure {
    String name = "the schedule \"" + first.timer().name() + "\"";
    if (context.slowCode.isSlow(first.code(), object.address)) {
      slow.putAhead(object.address, first.code(), () -> firings.fireIfUnchanged(first));
      throw ScheduleOrder.mustFireFirst(owed, name + " has a slow handler");
    }
    try {
      return firings.fireNow(object, first);
    } catch (Failure failure) {
      Due still = order.firstOwed(object, turn, null);
      Due blocking = still == null ? null : order.firstOfItsObject(still);
      if (blocking != null && blocking.timer().equals(first.timer())) {
        throw ScheduleOrder.mustFireFirst(owed, name + " is stalled: " + failure.reason());
      }
      return null; // The failure has taken it out of the way.
    }
  }
}
