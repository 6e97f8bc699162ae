package dev.skald.core.object;

import dev.skald.core.context.TurnContext;
import dev.skald.core.object.schedule.EarliestSchedules;
import dev.skald.core.object.schedule.Schedule;
import dev.skald.core.object.schedule.ScheduleBook;
import dev.skald.core.object.schedule.ScheduleBook.Due;
import dev.skald.core.object.schedule.ScheduleBook.Timer;
import dev.skald.core.state.Key;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.wire.Bytes;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says which occurrence must fire before a turn. There are two rules:
 *
 * <ul>
 *   <li>An object's occurrences fire in the order of their times. Later ones pass only one whose
 *       handler has run and failed, since they may be what mends it, or one that a recovery
 *       {@linkplain HeldSchedules holds}.
 *   <li>An occurrence that is due is owed, and fires before any turn that sets its schedule again.
 * </ul>
 */
final class ScheduleOrder {
  /** Up to so many schedules of an object are all read for a firing. */
  private static final int MOST_READ = 32;

  private static final int MOST_YIELDS = 4096;

  /** Why a schedule is listed as stalled. Its entry holds the position, unless that is 0. */
  enum Stall {
    FAILED,
    UNTRIED,
    GAVE_WAY,
    /** It has run, and would delete its object, on which a saga may yet undo a step. */
    WAITS_TO_DELETE,
    /** See {@link HeldSchedules}. */
    HELD;

    byte[] note() {
      return this == FAILED ? Bytes.EMPTY : new byte[] {(byte) ordinal()};
    }
  }

  /** A firing at {@code time} has let the schedule {@code to} go first. */
  private record Yield(long time, Timer to) {}

  private final TurnContext context;
  private final ScheduleBook schedules;
  private final HeldSchedules held;

  /**
   * The latest yields, by the schedule that waits. Firings of one time that replace each other
   * would otherwise all wait. If an entry is forgotten, they only change places again.
   */
  private final SequencedMap<Timer, Yield> yields = new LinkedHashMap<>();

  ScheduleOrder(TurnContext context, ScheduleBook schedules, HeldSchedules held) {
    this.held = held;
    this.context = context;
    this.schedules = schedules;
  }

  /**
   * The occurrence to which this one gives way, or itself if there is none. Null means that the
   * search is not over, and goes on when it is asked again.
   */
  @Nullable Due firstToFire(ObjectRow object, Due due) {
    if (object.hasOneSchedule || !schedules.mayOvertake(due)) {
      return due;
    }
    return firstAmong(due, schedules.earliestPutOff(), object);
  }

  /** As {@link #firstToFire}, for an occurrence that has not come to the head of the queue. */
  @Nullable Due firstOfItsObject(Due due) {
    return firstAmong(due, schedules.earliest(), null);
  }

  /** Whether {@link #firstToFire} has found its object to have too many schedules to read. */
  boolean isOneOfMany(Due due) {
    return schedules.earliestPutOff().knows(due.timer());
  }

  private @Nullable Due firstAmong(Due due, EarliestSchedules ofMany, @Nullable ObjectRow object) {
    List<Key> others = ofMany.knows(due.timer()) ? null : schedules.beside(due.timer(), MOST_READ);
    if (others == null || others.size() == MOST_READ) {
      return ofMany.search(due, this::holdsLaterOnes);
    }
    if (object != null) {
      // An interval that is catching up would otherwise search again for each occurrence.
      object.hasOneSchedule = others.isEmpty();
    }
    return others.stream()
        .map(schedules::at)
        .filter(other -> other.occurrence() < due.occurrence() && holdsLaterOnes(other))
        .min(Comparator.comparingLong(Due::occurrence))
        .orElse(due);
  }

  /**
   * The earliest occurrence that the turn would replace unfired, if any.
   *
   * @param firing the schedule that began the turn, if one did
   */
  @Nullable Due firstOwed(ObjectRow object, BufferedTurn turn, @Nullable Due firing) {
    if (object.life == 0 || turn.deletes() || turn.effects().isEmpty()) {
      return null;
    }
    long actsAt = actsAt(turn, firing);
    Due first = null;
    Set<String> cancelled = null;
    for (TurnEffect effect : turn.effects()) {
      if (effect instanceof TurnEffect.SetSchedule set && set.schedule() != null) {
        Timer timer = new Timer(object.address, object.life, set.name());
        Schedule stored =
            firing != null && timer.equals(firing.timer()) ? null : schedules.get(timer);
        if (stored != null
            && stored.occurrence() <= actsAt
            && (first == null || stored.occurrence() < first.occurrence())) {
          cancelled = cancelled == null ? cancelledBy(turn) : cancelled;
          Due due = new Due(timer, stored);
          boolean waitsForTurn =
              firing != null
                  ? hasYielded(due, firing.timer())
                  : turn.isUndo() && isTimeOutInWait(due);
          if (!cancelled.contains(set.name()) && !waitsForTurn) {
            first = due;
          }
        }
      }
    }
    return first;
  }

  /** A firing that later ones may pass has lost its place, and so acts at the present. */
  private long actsAt(BufferedTurn turn, @Nullable Due firing) {
    return firing == null || holdsLaterOnes(firing)
        ? turn.actsAt()
        : Math.max(turn.actsAt(), context.passed());
  }

  private static Set<String> cancelledBy(BufferedTurn turn) {
    Set<String> names = new HashSet<>();
    for (TurnEffect effect : turn.effects()) {
      if (effect instanceof TurnEffect.SetSchedule set && set.schedule() == null) {
        names.add(set.name());
      }
    }
    return names;
  }

  /** Whether the occurrence waits for that firing, directly or through others. */
  private boolean hasYielded(Due due, Timer firing) {
    Yield next = yields.get(due.timer());
    for (int hops = 0;
        next != null && next.time == due.occurrence() && hops < MOST_YIELDS;
        hops++) {
      if (next.to.equals(firing)) {
        return true;
      }
      next = yields.get(next.to);
    }
    return false;
  }

  /**
   * Whether it is a single time whose deletion awaits every undo. An undo that awaited it in turn
   * would never run, so it moves it. See journal/unavoidable-limits.md.
   */
  private boolean isTimeOutInWait(Due due) {
    return !due.schedule().recurs() && stallOf(due) == Stall.WAITS_TO_DELETE;
  }

  /** Notes that a firing lets an occurrence go first, since it would replace that. */
  void noteYield(Due firing, Due owed) {
    yields.putLast(firing.timer(), new Yield(firing.occurrence(), owed.timer()));
    if (yields.size() > MOST_YIELDS) {
      yields.pollFirstEntry();
    }
  }

  boolean holdsLaterOnes(Due due) {
    return stallOf(due) != Stall.FAILED && !isHeld(due);
  }

  boolean isHeld(Due due) {
    return held.contains(due);
  }

  /** Null unless the schedule is stalled. */
  @Nullable Stall stallOf(Due due) {
    if (due.schedule().failures() == 0) {
      return null;
    }
    Timer timer = due.timer();
    StalledWork.Item item =
        context.stalledWork.find(timer.object(), StalledWork.Kind.SCHEDULE, timer.name());
    if (item == null) {
      return Stall.UNTRIED; // Nothing shows that it has run. Its next try lists it.
    }
    return item.work().length == 0 ? Stall.FAILED : Stall.values()[item.work()[0]];
  }

  /** The failure of a turn whose owed occurrence can't fire yet. */
  static Failure mustFireFirst(Due owed, String obstacle) {
    return Failure.notNow(
        "it sets the schedule \"%s\" again, whose due occurrence must fire first, unless the turn cancels the schedule before it sets it; %s"
            .formatted(owed.timer().name(), obstacle));
  }
}
