package dev.skald.core.object;

import dev.skald.core.context.TurnContext;
import dev.skald.core.object.schedule.Schedule;
import dev.skald.core.object.schedule.ScheduleBook;
import dev.skald.core.object.schedule.ScheduleBook.Due;
import dev.skald.core.object.schedule.ScheduleBook.Timer;
import dev.skald.core.state.Key;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which late occurrence must fire before a turn. An object's occurrences fire in the order of
 * their times, however late they are and for whatever reason. The one exception is an occurrence
 * whose handler has run and failed: a later turn may be what mends it.
 */
final class ScheduleOrder {
  /** An object's schedules are kept in order only if it has at most so many. */
  private static final int MOST_ORDERED = 32;

  /** How many of its object's schedules a firing looks at before it deletes them. */
  private static final int MOST_BEFORE_DELETION = 1024;

  /** Why a schedule is listed as stalled. Its entry holds the position, unless that is 0. */
  enum Stall {
    FAILED,
    UNTRIED,
    GAVE_WAY;

    byte[] note() {
      return this == FAILED ? Bytes.EMPTY : new byte[] {(byte) ordinal()};
    }
  }

  private final TurnContext context;
  private final ScheduleBook schedules;

  ScheduleOrder(TurnContext context, ScheduleBook schedules) {
    this.context = context;
    this.schedules = schedules;
  }

  /** The occurrence to which this one gives way, whatever its handler will do. */
  @Nullable Due before(Due due) {
    if (!schedules.mayOvertake(due.schedule())) {
      return null;
    }
    Due first = firstOfItsObject(due);
    if (first == null) {
      return stalledBefore(due);
    }
    return first.timer().equals(due.timer()) ? null : first;
  }

  /** Among too many to order, an ending that has given way can still be found, being listed. */
  private @Nullable Due stalledBefore(Due due) {
    Timer own = due.timer();
    List<Key> listed =
        context.rows.keys(
            StalledWork.prefix(own.object(), StalledWork.Kind.SCHEDULE), MOST_ORDERED + 1);
    if (listed.size() > MOST_ORDERED) {
      return null;
    }
    List<Due> stalled = new ArrayList<>();
    for (Key key : listed) {
      StalledWork.Item item = context.rows.require(key, StalledWork.Item::read);
      Timer timer = new Timer(own.object(), own.life(), item.name());
      Schedule schedule = schedules.get(timer);
      if (schedule != null && Arrays.equals(item.work(), Stall.GAVE_WAY.note())) {
        stalled.add(new Due(timer, schedule));
      }
    }
    return earliest(stalled.stream(), due).orElse(null);
  }

  /** That occurrence or an earlier one, or null if its object has too many schedules to tell. */
  @Nullable Due firstOfItsObject(Due due) {
    List<Key> others = schedules.beside(due.timer(), MOST_ORDERED);
    return others.size() == MOST_ORDERED ? null : earliest(others, due).orElse(due);
  }

  /** An earlier occurrence that this firing would drop, on an object with too many to order. */
  @Nullable Due droppedByFiring(Due firing, BufferedTurn turn) {
    Timer own = firing.timer();
    if (turn.deletes()) {
      return earliest(schedules.beside(own, MOST_BEFORE_DELETION), firing).orElse(null);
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

  private Optional<Due> earliest(List<Key> rows, Due before) {
    return earliest(rows.stream().map(schedules::at), before);
  }

  private Optional<Due> earliest(Stream<Due> others, Due before) {
    return others
        .filter(other -> other.schedule().occurrence() < before.schedule().occurrence())
        .filter(this::isOwed)
        .min(Comparator.comparingLong(other -> other.schedule().occurrence()));
  }
}
