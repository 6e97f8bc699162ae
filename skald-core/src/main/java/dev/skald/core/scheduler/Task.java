package dev.skald.core.scheduler;

/** One shard's queue of one kind of work, as its loop's {@link Scheduler} sees it. */
public abstract class Task {
  private final WorkClass workClass;

  /**
   * The time that it has used, divided by its weight, or for bulk work its last turn. The task with
   * the least runs next.
   */
  long virtualTime;

  protected Task(WorkClass workClass) {
    this.workClass = workClass;
  }

  public final WorkClass workClass() {
    return workClass;
  }

  final boolean isBulk() {
    return workClass == WorkClass.BULK;
  }

  /** For bulk work, whether it has been left so long that it is owed half of the loop's time. */
  public boolean overdue() {
    return false;
  }

  /** Whether {@link #run} would do anything now. It is asked often, so it must be cheap. */
  public abstract boolean ready();

  /** Works from {@code now} until it has no more, or until {@code end}. Both are in nanoseconds. */
  public abstract void run(long now, long end);
}
