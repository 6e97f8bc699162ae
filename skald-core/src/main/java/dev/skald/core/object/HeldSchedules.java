package dev.skald.core.object;

import static java.util.Objects.requireNonNullElse;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.StepKey;
import dev.skald.core.context.TurnContext;
import dev.skald.core.object.ScheduleOrder.Stall;
import dev.skald.core.object.StepRecord.StepId;
import dev.skald.core.object.schedule.Schedule;
import dev.skald.core.object.schedule.ScheduleBook.Due;
import dev.skald.core.usercode.StalledWork;
import java.util.Arrays;

/**
 * A restore stops the time of sagas in doubt, and with it the single times that their open steps
 * have set, such as a hold's expiry. The lost cluster may have ended such a saga before that time.
 *
 * <p>It may also have fired the schedule, and given what that freed to another saga. So a step that
 * the object refuses meanwhile is tried again, until the schedule has fired or been cancelled. See
 * journal/bugs/schedule-undoes-held-saga.md.
 */
final class HeldSchedules {
  static final String SCHEDULE_WAITS =
      "a step set it, whose saga may have completed before the restore, so it waits for that saga, or for skald end-recovery";

  static final String STEP_WAITS =
      "its object refuses it, but has a schedule that waits since the restore, and may accept it after that";

  /** A refusal reads no more than this many of its object's stalled schedules. */
  private static final int MOST_READ = 64;

  private final TurnContext context;
  private final StepKeys keys;

  HeldSchedules(TurnContext context, StepKeys keys) {
    this.context = context;
    this.keys = keys;
  }

  boolean contains(Due due) {
    Schedule schedule = due.schedule();
    StepKey setter = schedule.setBy();
    if (setter == null || !context.restores.any()) {
      return false;
    }
    int epoch = requireNonNullElse(schedule.epoch(), context.restores.epochAt(due.occurrence()));
    if (!context.restores.holdsSchedulesOfSteps(epoch, context.now())) {
      return false;
    }
    StepRecord step = keys.find(new StepId(due.timer().object().hash(), setter));
    return step != null && step.object() != null;
  }

  /** Whether the step is in doubt, and its object has a schedule that is listed as held. */
  boolean mayExplainRefusal(Envelope.Step step) {
    return context.restores.doubts(step.epoch())
        && context
            .rows
            .keys(StalledWork.prefix(step.to(), StalledWork.Kind.SCHEDULE), MOST_READ)
            .stream()
            .map(key -> context.rows.require(key, StalledWork.Item::read))
            .anyMatch(item -> Arrays.equals(item.work(), Stall.HELD.note()));
  }
}
