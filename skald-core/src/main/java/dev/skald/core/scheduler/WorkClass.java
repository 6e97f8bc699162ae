package dev.skald.core.scheduler;

/**
 * A kind of work, with its share of a busy loop. The shares matter only while several kinds are
 * waiting: any one of them may use all the time that the others leave. None is ever starved.
 */
public enum WorkClass {
  /** Undos, steps' replies and calls' outcomes, which let held stock and waiting clients go. */
  URGENT(64),
  /** Operators' commands, cancels and signals. */
  CONTROL(32),
  /** The rest of what has been accepted: steps, events and sagas' deadlines. */
  RUNNING(32),
  /** Clients' requests, which can still be refused. */
  NEW(2),
  /** Schedules that have fallen due. */
  SCHEDULED(2),
  /** Parked events, and the removal of rows that are no longer needed. */
  BACKGROUND(1);

  final int weight;

  WorkClass(int weight) {
    this.weight = weight;
  }

  /** Whether no client waits for it, so that it should never make a round or a batch longer. */
  public boolean deferrable() {
    return this == SCHEDULED || this == BACKGROUND;
  }

  /** Whether it begins something, rather than bringing what has begun closer to its end. */
  public boolean addsWork() {
    return this == NEW || deferrable();
  }
}
