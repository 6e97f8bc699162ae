package dev.skald.core.object;

import dev.skald.core.context.TurnContext;
import dev.skald.core.object.schedule.Schedule;
import dev.skald.core.object.schedule.ScheduleBook;
import dev.skald.core.object.schedule.ScheduleBook.Due;
import dev.skald.core.object.schedule.ScheduleBook.Timer;
import dev.skald.core.state.Key;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which late occurrence must fire before a turn. An object's occurrences fire in the order of
 * their times, however late they are and for whatever reason. The one exception is an occurrence
 * whose handler has run and failed: a later turn may be what mends it.
 */
final class ScheduleOrder {
  /** Up to so many schedules of an object are all read for a firing. */
  private static final int MOST_READ = 32;

  /** Why a schedule is listed as stalled. Its entry holds the position, unless that is 0. */
  enum Stall {
    FAILED,
    UNTRIED,
    GAVE_WAY,
    /** It has run, and would delete its object, on which a saga may yet undo a step. */
    WAITS_TO_DELETE;

    byte[] note() {
      return this == FAILED ? Bytes.EMPTY : new byte[] {(byte) ordinal()};
    }
  }

  /** A schedule that a turn sets while the stored one is late. */
  record Reset(Timer timer, Schedule given, long from) {}

  private final TurnContext context;
  private final ScheduleBook schedules;

  ScheduleOrder(TurnContext context, ScheduleBook schedules) {
    this.context = context;
    this.schedules = schedules;
  }

  /**
   * The occurrence to which this one gives way, or itself if there is none. Null means that the
   * search is not over, and goes on when it is asked again.
   */
  @Nullable Due firstToFire(Due due) {
    return schedules.mayOvertake(due.schedule()) ? firstOfItsObject(due) : due;
  }

  /** As {@link #firstToFire}, for an occurrence that has not come to the head of the queue. */
  @Nullable Due firstOfItsObject(Due due) {
    List<Key> others = schedules.beside(due.timer(), MOST_READ);
    return others.size() < MOST_READ
        ? earliest(others.stream().map(schedules::at), due)
        : schedules.earliestOfMany(due, this::isOwed);
  }

  /** The late schedules that a turn other than a firing sets, and has not cancelled first. */
  List<Reset> resetsBy(ObjectRow object, BufferedTurn turn) {
    if (object.life == 0 || turn.isFiring() || turn.deletes() || turn.effects().isEmpty()) {
      return List.of();
    }
    List<Reset> resets = new ArrayList<>(0);
    Set<String> cancelled = new HashSet<>(0);
    for (Effect effect : turn.effects()) {
      if (effect instanceof Effect.SetSchedule set && !cancelled.contains(set.name())) {
        if (set.schedule() == null) {
          cancelled.add(set.name());
          continue;
        }
        Timer timer = new Timer(object.address, object.life, set.name());
        Reset reset = new Reset(timer, set.schedule(), turn.actsFrom());
        if (lateOf(reset) != null) {
          resets.add(reset);
        }
      }
    }
    return List.copyOf(resets);
  }

  private @Nullable Due lateOf(Reset reset) {
    Schedule stored = schedules.get(reset.timer);
    if (stored == null || stored.occurrence() >= reset.from || reset.given.repeats(stored)) {
      return null;
    }
    // A short interval always has an occurrence that only the leader's clock has passed.
    if (!stored.isCron() && stored.occurrence() > context.passed()) {
      return null;
    }
    return new Due(reset.timer, stored);
  }

  /** Its next late occurrence, if that should fire before the turn. */
  @Nullable Due toPrecede(Reset reset) {
    Due late = lateOf(reset);
    return late != null && holdsUpTurns(late) ? late : null;
  }

  /**
   * Settles what becomes of the late occurrences that could not fire before a turn. An event that
   * the turn replaces must never follow it, so the turn fails for now. One that it sets again may.
   */
  void settle(List<Reset> resets, BufferedTurn turn) throws Failure {
    Set<String> kept = new HashSet<>();
    for (Reset reset : resets) {
      Due late = lateOf(reset);
      if (late == null || isBehindDeletion(late)) {
        continue;
      }
      if (late.schedule().canChangeTo(reset.given, context.rows.format())) {
        kept.add(reset.timer.name());
      } else if (late.schedule().isContinuedBy(reset.given, context.rows.format())
          || (isOwed(late) && !onlyMoves(late, reset.given))) {
        throw Failure.notNow(
            "it replaces a schedule that is due, whose handler %s must run first, unless the turn cancels it before it sets it"
                .formatted(late.schedule().handler()));
      }
    }
    turn.keepLate(kept);
  }

  /** One that waits for earlier occurrences may be their ending, so it stays until they fire. */
  private boolean onlyMoves(Due late, Schedule given) {
    if (!late.schedule().isSingle() || !given.isSingle() || !given.hasEventOf(late.schedule())) {
      return false;
    }
    Due first = firstOfItsObject(late);
    return first != null && first.timer().equals(late.timer());
  }

  boolean holdsUpTurns(Due due) {
    return isOwed(due) && !isBehindDeletion(due);
  }

  /** No turn waits for a deletion, or for what is behind one, since that may wait for the turn. */
  private boolean isBehindDeletion(Due due) {
    if (waitsToDelete(due)) {
      return true;
    }
    Due first = firstToFire(due);
    return first != null && waitsToDelete(first);
  }

  /** Whether it is a single time that waits for nothing but {@code first}, a put-off deletion. */
  boolean waitsOnlyForDeletion(Due due, Due first) {
    if (!due.schedule().isSingle() || !waitsToDelete(first)) {
      return false;
    }
    List<Key> others = schedules.beside(due.timer(), MOST_READ);
    Stream<Due> rest =
        others.stream().map(schedules::at).filter(other -> !other.timer().equals(first.timer()));
    return others.size() < MOST_READ && earliest(rest, due).timer().equals(due.timer());
  }

  private boolean waitsToDelete(Due due) {
    return due.schedule().failures() > 0
        && Arrays.equals(noteOf(due.timer()), Stall.WAITS_TO_DELETE.note());
  }

  /** Whether its handler has yet to be given a fair try. */
  boolean isOwed(Due due) {
    return due.schedule().failures() == 0 || noteOf(due.timer()).length > 0;
  }

  private byte[] noteOf(Timer timer) {
    StalledWork.Item item =
        context.stalledWork.find(timer.object(), StalledWork.Kind.SCHEDULE, timer.name());
    return item == null ? Bytes.EMPTY : item.work();
  }

  private Due earliest(Stream<Due> others, Due before) {
    return others
        .filter(other -> other.schedule().occurrence() < before.schedule().occurrence())
        .filter(this::isOwed)
        .min(Comparator.comparingLong(other -> other.schedule().occurrence()))
        .orElse(before);
  }
}
