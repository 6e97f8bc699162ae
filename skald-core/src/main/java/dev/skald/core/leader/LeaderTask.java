package dev.skald.core.leader;

import dev.skald.core.context.Context;
import dev.skald.core.scheduler.Task;
import dev.skald.core.scheduler.WorkClass;
import java.util.function.BooleanSupplier;

/** One of a leader's queues. Its {@code work} goes on for as long as {@link Context#hasRoom}. */
final class LeaderTask extends Task {
  private final Context context;
  private final BooleanSupplier hasWork;
  private final Runnable work;

  LeaderTask(Context context, WorkClass workClass, BooleanSupplier hasWork, Runnable work) {
    super(workClass);
    this.context = context;
    this.hasWork = hasWork;
    this.work = work;
  }

  @Override
  public boolean ready() {
    return hasWork.getAsBoolean() && context.batch.takes(workClass());
  }

  @Override
  public void run(long now, long end) {
    context.slice.begin(workClass(), now, end);
    work.run();
    context.batch.charge();
  }
}
