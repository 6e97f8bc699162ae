package dev.skald.core.object;

import dev.skald.core.context.TurnContext;
import dev.skald.core.object.schedule.Schedule;
import dev.skald.core.object.schedule.ScheduleBook;
import dev.skald.core.object.schedule.ScheduleBook.Due;
import dev.skald.core.object.schedule.ScheduleBook.Timer;
import dev.skald.core.state.Key;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.wire.Bytes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says which late occurrence must fire before a turn. One whose handler has run and failed has had
 * its chance, and holds nothing up: the turn that replaces it may be what mends it.
 */
final class ScheduleOrder {
  /** An object's schedules are kept in order only if it has at most so many. */
  private static final int MOST_ORDERED = 32;

  /** How many of its object's schedules a firing looks at before it deletes them. */
  private static final int MOST_BEFORE_DELETION = 1024;

  /** How late a schedule may be made by an interval that can't keep up. */
  private static final long PATIENCE_MILLIS = 1000;

  private final TurnContext context;
  private final ScheduleBook schedules;
  private final long ledSince;

  /** For each handler, its latest occurrence that was held. Objects are too many to list. */
  private final Map<CodeName, Long> heldUntil = new HashMap<>();

  ScheduleOrder(TurnContext context, ScheduleBook schedules) {
    this.context = context;
    this.schedules = schedules;
    ledSince = context.now();
  }

  /** The occurrence to which this one gives way, whatever its handler will do. */
  @Nullable Due before(Due due) {
    if (!schedules.mayOvertake(due.schedule())) {
      return null;
    }
    Due first = firstOfItsObject(due);
    return first == null || first.timer().equals(due.timer()) ? null : first;
  }

  /** That occurrence or an earlier one, or null if its object has too many schedules to tell. */
  @Nullable Due firstOfItsObject(Due due) {
    List<Key> others = schedules.beside(due.timer(), MOST_ORDERED);
    return others.size() == MOST_ORDERED
        ? null
        : earliest(others, due, other -> precedes(other, due)).orElse(due);
  }

  /**
   * An interval may fall behind without end, and so is passed. That is not so for occurrences which
   * were missed before this leader began, or have had to {@linkplain #hold wait}.
   */
  private boolean precedes(Due earlier, Due later) {
    Schedule schedule = earlier.schedule();
    return schedule.failures() == 0
        && (!schedule.isInterval()
            || context.passed() - later.schedule().occurrence() < PATIENCE_MILLIS
            || schedule.occurrence() <= heldUntil.getOrDefault(earlier.code(), ledSince));
  }

  /** That firing waits for a schedule that it would end, which must then not run on past it. */
  void hold(Due firing) {
    heldUntil.merge(firing.code(), Math.max(ledSince, firing.schedule().occurrence()), Math::max);
  }

  /** An earlier occurrence that this firing would cancel, replace or delete. */
  @Nullable Due droppedByFiring(Due firing, BufferedTurn turn) {
    Timer own = firing.timer();
    if (turn.deletes()) {
      return earliest(schedules.beside(own, MOST_BEFORE_DELETION), firing, this::isOwed)
          .orElse(null);
    }
    for (Effect effect : turn.effects()) {
      if (effect instanceof Effect.SetSchedule set && !set.name().equals(own.name())) {
        Due dropped = droppedBy(set, new Timer(own.object(), own.life(), set.name()), turn);
        if (dropped != null) {
          return dropped;
        }
      }
    }
    return null;
  }

  /** A due occurrence of a cron that any other turn would replace, and has not cancelled first. */
  @Nullable Due droppedByTurn(ObjectRow object, BufferedTurn turn) {
    if (object.life == 0 || turn.deletes() || turn.effects().isEmpty()) {
      return null;
    }
    Set<String> cancelled = new HashSet<>(0);
    for (Effect effect : turn.effects()) {
      if (effect instanceof Effect.SetSchedule set && !cancelled.contains(set.name())) {
        if (set.schedule() == null) {
          cancelled.add(set.name());
          continue;
        }
        Due dropped = droppedBy(set, new Timer(object.address, object.life, set.name()), turn);
        if (dropped != null && dropped.schedule().isCron()) {
          return dropped;
        }
      }
    }
    return null;
  }

  private @Nullable Due droppedBy(Effect.SetSchedule set, Timer timer, BufferedTurn turn) {
    Schedule stored = schedules.get(timer);
    if (stored == null
        || stored.occurrence() >= turn.actsFrom()
        || (set.schedule() != null && set.schedule().repeats(stored))) {
      return null;
    }
    Due due = new Due(timer, stored);
    return isOwed(due) ? due : null;
  }

  /** Whether its handler has yet to be given a fair try. */
  boolean isOwed(Due due) {
    if (due.schedule().failures() == 0) {
      return true;
    }
    Timer timer = due.timer();
    StalledWork.Item item =
        context.stalledWork.find(timer.object(), StalledWork.Kind.SCHEDULE, timer.name());
    return item != null && item.work().length > 0;
  }

  /** What a stalled schedule's entry holds for {@link #isOwed}. */
  static byte[] noteOf(boolean owed) {
    return owed ? new byte[] {1} : Bytes.EMPTY;
  }

  private Optional<Due> earliest(List<Key> rows, Due before, Predicate<Due> counts) {
    return rows.stream()
        .map(schedules::at)
        .filter(other -> other.schedule().occurrence() < before.schedule().occurrence())
        .filter(counts)
        .min(Comparator.comparingLong(other -> other.schedule().occurrence()));
  }
}
