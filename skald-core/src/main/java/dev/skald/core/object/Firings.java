package dev.skald.core.object;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.skald.api.Recurrence;
import dev.skald.api.Refusal;
import dev.skald.core.channel.Lane;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.TurnContext;
import dev.skald.core.journal.Entry;
import dev.skald.core.metrics.Counters;
import dev.skald.core.object.ScheduleOrder.Stall;
import dev.skald.core.object.schedule.Backlogs;
import dev.skald.core.object.schedule.Backlogs.Ticket;
import dev.skald.core.object.schedule.Occurrences;
import dev.skald.core.object.schedule.Schedule;
import dev.skald.core.object.schedule.ScheduleBook;
import dev.skald.core.object.schedule.ScheduleBook.Due;
import dev.skald.core.object.schedule.ScheduleBook.Timer;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Rows;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fires schedules. A firing consumes its occurrence in the same batch as its effects. */
final class Firings {
  /** Where a schedule gets its turn. */
  private enum Place {
    /** First in the shard's queue, or in its object's backlog. */
    FIRST,
    /** Ahead of the first of a backlog, which stays where it is. */
    AHEAD,
    /** In place of one of those. It can't pass that on, or a chain would fill the stack. */
    LENT,
    OUTSIDE,
    /** Outside too, for a turn that would replace it. */
    OWED
  }

  /** What has come of running a schedule's handler. */
  private sealed interface Result {
    /** The occurrence has fired, or has a new place in the queue. */
    record Over() implements Result {}

    /** The turn would replace that occurrence, and so has been discarded. */
    record Replaces(Due owed) implements Result {}

    record Stalled(Failure failure, Stall stall) implements Result {}
  }

  /** A firing that is this late is part of a backlog. */
  private static final long BACKLOG_MILLIS = 1000;

  // Schedules that are this late get more of a full loop. Once they are far later, that has not
  // helped, and new work must not be kept out for good.
  private static final long OVERDUE_MILLIS = 10_000;
  private static final long HOPELESS_MILLIS = 60_000;

  private static final Result OVER = new Result.Over();

  private final TurnContext context;
  private final Turns turns;
  private final Outbox outbox;
  private final ScheduleBook schedules;
  private final ScheduleOrder order;
  private final SlowTurns slow;
  private final RetrySpacing spacing;

  private final Backlogs backlogs;

  /** The schedules that wait for a slow receiver, oldest first. */
  private final ArrayDeque<Ticket> aside = new ArrayDeque<>();

  /** How many more firings have had their objects read. */
  private int readAhead;

  private boolean backlogsAreNext;
  private boolean overdue;

  Firings(
      TurnContext context,
      Turns turns,
      Outbox outbox,
      ScheduleBook schedules,
      ScheduleOrder order,
      SlowTurns slow,
      RetrySpacing spacing) {
    this.order = order;
    this.slow = slow;
    this.spacing = spacing;
    this.context = context;
    this.turns = turns;
    this.outbox = outbox;
    this.schedules = schedules;
    backlogs = schedules.backlogs();
  }

  boolean anyDue() {
    return schedules.anyDue() || backlogs.anyReady();
  }

  /** The shard's queue and the backlogs fire in turns. Passing a key on does not use a turn up. */
  void run() {
    while (anyDue() && context.hasRoom()) {
      if (aside.size() >= context.settings.queueWindow()) {
        fireFromLine(aside.remove());
      } else if (backlogs.anyReady() && (backlogsAreNext || !schedules.anyDue())) {
        backlogsAreNext = false;
        Due due = schedules.firstOfBacklog();
        if (due != null) {
          fire(due.timer(), due.schedule(), Place.FIRST);
        }
      } else {
        fireFirst();
      }
    }
  }

  boolean anyAside() {
    return !aside.isEmpty();
  }

  boolean overdue() {
    return overdue;
  }

  /** Fires those that send to a slow receiver. */
  void runAside() {
    while (anyAside() && context.hasRoom()) {
      fireFromLine(aside.remove());
    }
  }

  private void fireFirst() {
    Due due = schedules.firstDue();
    if (due == null) {
      return;
    }
    if (readAhead-- <= 0) {
      List<Address> next = schedules.nextObjects(Rows.READ_AHEAD);
      ObjectRow.readAhead(context.rows, next);
      readAhead = next.size() - 1;
      boolean oneObject = Collections.frequency(next, next.getFirst()) == Rows.READ_AHEAD;
      if (oneObject && backlogs.hasRoomFor(next.getFirst())) {
        backlogs.add(next.getFirst());
        backlogsAreNext = false; // It would be found empty, and closed.
        return;
      }
    }
    backlogsAreNext = true;
    fire(due.timer(), due.schedule(), Place.FIRST);
  }

  private void fireFromLine(Ticket ticket) {
    if (backlogs.isInLine(ticket)) {
      fire(ticket.timer, requireNonNull(schedules.get(ticket.timer)), Place.OUTSIDE);
    }
  }

  private void fire(Timer timer, Schedule schedule, Place place) {
    ObjectRow object = ObjectRow.load(context.rows, timer.object());
    if (object.life != timer.life()) {
      schedules.removeDeleted(new Due(timer, schedule), object.life);
      return;
    }
    Due due = new Due(timer, schedule);
    if (place != Place.OWED && order.isHeld(due)) {
      stall(due, new Result.Stalled(Failure.notNow(HeldSchedules.SCHEDULE_WAITS), Stall.HELD));
      return;
    }
    Due first = order.firstToFire(object, due);
    CodeName code = due.code();
    if ((first == null || !first.timer().equals(timer))
        && place == Place.FIRST
        && order.isOneOfMany(due)
        && backlogs.hasRoomFor(timer.object())) {
      waitInBacklog(due, first);
    } else if (first == null) {
      schedules.replace(timer, schedule, schedule.dueAt(context.passed() + 1, schedule.failures()));
    } else if (!first.timer().equals(timer)) {
      giveWay(due, first, place);
    } else if (slow.mustQueue(timer.object(), code)) {
      Ticket ticket = new Ticket(due);
      Runnable attempt = () -> fireFromLine(ticket);
      if (schedule.isRequeued()
          ? slow.enqueueBacklog(timer.object(), code, attempt)
          : slow.enqueue(timer.object(), code, 0, attempt, null)) {
        backlogs.awaitInLine(ticket);
      } else {
        schedules.replace(timer, schedule, putOff(due, schedule.failures()));
      }
    } else {
      switch (runTurn(object, due, place)) {
        case Result.Over over -> {}
        case Result.Replaces(Due owed) -> giveWay(due, owed, place);
        case Result.Stalled stalled -> stall(due, stalled);
      }
    }
  }

  /**
   * Fires an occurrence whose time has come, though not its place in the queue. If that would
   * replace another that is owed, it gives that one instead.
   */
  @Nullable Due fireNow(ObjectRow object, Due due) throws Failure {
    return switch (runTurn(object, due, Place.OWED)) {
      case Result.Over over -> null;
      case Result.Replaces(Due owed) -> owed;
      case Result.Stalled stalled -> {
        // Many turns may wait for it, and their tries must not put its own off.
        if (stalled.stall() != order.stallOf(due)) {
          stall(due, stalled);
        }
        throw stalled.failure();
      }
    };
  }

  /** Fires such an occurrence from a slow handler's line, unless it has gone meanwhile. */
  void fireIfUnchanged(Due due) {
    Schedule schedule = schedules.get(due.timer());
    if (schedule != null && schedule.occurrence() == due.occurrence()) {
      fire(due.timer(), schedule, Place.OWED);
    }
  }

  /** Whether a pause or a quarantine keeps its handler from running. */
  private boolean isBarred(Due due) {
    try {
      context.user.check(due.timer().object(), due.code());
      return false;
    } catch (Failure barred) {
      return true;
    }
  }

  private Result runTurn(ObjectRow object, Due due, Place place) {
    Timer timer = due.timer();
    Schedule schedule = due.schedule();
    Recurrence recurrence = null;
    long occurrence = schedule.occurrence();
    Stall stall = Stall.FAILED;
    try {
      recurrence = schedule.recurrence();
      if (recurrence != null) {
        occurrence = Occurrences.placedAgain(recurrence, occurrence, schedule.offset());
        if (occurrence > schedule.occurrence()) {
          schedules.replace(
              timer, schedule, schedule.forOccurrence(recurrence, occurrence, context.passed()));
          return OVER;
        }
      }
      Turns.Done done = runHandler(object, schedule, recurrence, occurrence);
      Due owed = order.firstOwed(object, done.turn(), due);
      if (owed != null) {
        order.noteYield(due, owed);
        return new Result.Replaces(owed);
      }
      stall = Stall.WAITS_TO_DELETE;
      turns.checkDeletion(object, done);
      if (place != Place.OUTSIDE && place != Place.OWED && sendsToSlowReceiver(done)) {
        Ticket ticket = new Ticket(due);
        backlogs.awaitInLine(ticket);
        aside.add(ticket);
        return OVER;
      }
      consume(timer, schedule, recurrence, occurrence);
      turns.apply(object, done, entry(timer, schedule, Entry.Verdict.APPLIED, ""));
    } catch (Refusal refusal) {
      consume(timer, schedule, recurrence, occurrence);
      turns.record(
          object,
          entry(timer, schedule, Entry.Verdict.REFUSED, Failure.shorten(refusal.getMessage())));
    } catch (Failure failure) {
      boolean untried =
          (failure.code() == ResultCode.BUSY && failure.needsAnotherBuild()) || isBarred(due);
      return new Result.Stalled(failure, untried ? Stall.UNTRIED : stall);
    }
    return OVER;
  }

  private void stall(Due due, Result.Stalled stalled) {
    int failures = due.schedule().failures() + 1;
    if (stalled.stall() == Stall.FAILED) {
      schedules.replacePassable(due.timer(), due.schedule(), putOff(due, failures));
    } else {
      schedules.replace(due.timer(), due.schedule(), putOff(due, failures));
    }
    report(due.timer(), stalled.failure().reason(), failures, stalled.stall());
  }

  private Turns.Done runHandler(
      ObjectRow object, Schedule schedule, @Nullable Recurrence recurrence, long dueAt)
      throws Refusal, Failure {
    int epoch = requireNonNullElse(schedule.epoch(), context.restores.epochAt(dueAt));
    // Merely setting an interval again moves its times, and a lost cluster may have done so.
    boolean setAnew =
        (schedule.epoch() != null || recurrence instanceof Recurrence.Every)
            && context.restores.doubts(epoch);
    return turns.runEvent(
        object,
        turns.handler(object.address, schedule.handler()),
        schedule.body(),
        turn -> turn.dueAt(dueAt, setAnew).inEpoch(epoch));
  }

  private void report(Timer timer, String reason, int failures, Stall stall) {
    context.stalledWork.report(
        timer.object(), StalledWork.Kind.SCHEDULE, timer.name(), reason, failures, stall.note());
  }

  /**
   * Puts a schedule behind an earlier one of its object, which gets its turn if it can take it. If
   * that is stalled, this is listed too.
   */
  private void giveWay(Due due, Due earlier, Place place) {
    int failures = listBehind(due, earlier);
    long passed = context.passed();
    long next = Math.max(earlier.schedule().due(), passed);
    boolean lends = (place == Place.FIRST || place == Place.AHEAD) && next == passed;
    Schedule schedule = due.schedule();
    schedules.replace(due.timer(), schedule, schedule.dueAt(lends ? next : next + 1, failures));
    if (lends) {
      fire(earlier.timer(), earlier.schedule(), Place.LENT);
    }
  }

  /**
   * As {@link #giveWay}, for an object with too many schedules to move them all. Only their first
   * is listed. Null stands for a search that is not over.
   */
  private void waitInBacklog(Due due, @Nullable Due earlier) {
    backlogs.open(due.timer().object());
    if (earlier == null) {
      return;
    }
    Schedule schedule = due.schedule();
    int failures = listBehind(due, earlier);
    if (failures != schedule.failures()) {
      schedules.replace(due.timer(), schedule, schedule.dueAt(schedule.due(), failures));
    }
    if (earlier.schedule().due() <= context.passed()) {
      fire(earlier.timer(), earlier.schedule(), Place.AHEAD);
    } else {
      backlogs.await(earlier);
    }
  }

  /** Lists a schedule if the earlier one is stalled, and gives the failures that it has then. */
  private int listBehind(Due due, Due earlier) {
    if (earlier.schedule().failures() == 0 || !order.holdsLaterOnes(due)) {
      return due.schedule().failures();
    }
    int failures = Math.max(due.schedule().failures(), 1);
    report(
        due.timer(),
        "it waits for the schedule " + earlier.timer().name(),
        failures,
        Stall.GAVE_WAY);
    return failures;
  }

  private boolean sendsToSlowReceiver(Turns.Done done) {
    for (TurnEffect effect : done.turn().effects()) {
      if (effect instanceof TurnEffect.Post post && outbox.isSlow(post.to(), Lane.EVENTS)) {
        return true;
      }
    }
    return false;
  }

  private Schedule putOff(Due due, int failures) {
    long wanted = context.time.retryTime(Math.max(1, failures));
    return due.schedule().dueAt(spacing.next(due.code(), context.passed(), wanted), failures);
  }

  private void consume(
      Timer timer, Schedule schedule, @Nullable Recurrence recurrence, long occurrence) {
    schedules.replace(
        timer,
        schedule,
        recurrence == null ? null : schedule.after(recurrence, occurrence, context.passed()));
    context.count(Counters.Count.SCHEDULES_FIRED);
    long late = context.passed() - occurrence;
    // An interval that can't keep up earns no more time.
    overdue = late >= OVERDUE_MILLIS && late < HOPELESS_MILLIS && !schedule.isRequeued();
    if (late > BACKLOG_MILLIS) {
      context.counters.discountTurn();
    }
  }

  private static Entry entry(Timer timer, Schedule schedule, Entry.Verdict verdict, String reason) {
    return new Entry(
        "schedule",
        schedule.handler(),
        timer.name(),
        schedule.body(),
        verdict,
        reason.getBytes(UTF_8));
  }

  /** Makes a failing schedule due now. */
  void retry(Address object, String name) {
    Timer timer = new Timer(object, ObjectRow.load(context.rows, object).life, name);
    Schedule schedule = schedules.get(timer);
    if (schedule != null && schedule.failures() > 0) {
      schedules.replace(timer, schedule, schedule.dueAt(context.passed(), schedule.failures()));
    }
  }
}
