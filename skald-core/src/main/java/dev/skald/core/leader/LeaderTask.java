package dev.skald.core.leader;

import dev.skald.core.context.Context;
import dev.skald.core.scheduler.Task;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.state.UnreadableRowException;
import java.util.function.BooleanSupplier;

/** One of a leader's queues. Its {@code work} goes on for as long as {@link Context#hasRoom}. */
class LeaderTask extends Task {
  private final Context context;
  private final BooleanSupplier hasWork;
  private final Runnable work;
  private final UnreadableWork unreadableWork;
  private final int number;

  LeaderTask(
      Context context,
      UnreadableWork unreadableWork,
      int number,
      WorkClass workClass,
      BooleanSupplier hasWork,
      Runnable work) {
    super(workClass);
    this.context = context;
    this.hasWork = hasWork;
    this.work = work;
    this.unreadableWork = unreadableWork;
    this.number = number;
  }

  @Override
  public boolean ready() {
    try {
      return !unreadableWork.rests(number)
          && hasWork.getAsBoolean()
          && context.batch.takes(workClass());
    } catch (UnreadableRowException unreadable) {
      unreadableWork.rest(number);
      throw unreadable;
    }
  }

  @Override
  public void run(long now, long end) {
    context.slice.begin(workClass(), now, end);
    try {
      work.run();
    } catch (UnreadableRowException unreadable) {
      unreadableWork.rest(number);
      throw unreadable;
    }
    context.batch.charge();
  }
}
