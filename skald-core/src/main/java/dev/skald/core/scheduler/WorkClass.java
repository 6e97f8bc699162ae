package dev.skald.core.scheduler;

/**
 * A kind of work, with its share of a busy loop. The shares matter only while several kinds are
 * waiting: any one of them may use all the time that the others leave. None is ever starved.
 */
public enum WorkClass {
  /** Undos, steps' replies and calls' outcomes, which let held stock and waiting clients go. */
  URGENT(32),
  /** Operators' commands, cancels and signals. */
  CONTROL(16),
  /** The rest of what has been accepted: steps, live work's events and running sagas' deadlines. */
  RUNNING(16),
  /** Clients' requests, which can still be refused. */
  NEW(1),
  /**
   * What nobody is waiting for, and may come by the million: schedules, the time-outs of waits,
   * parked events and the removal of rows. So are the messages that it sends, and those of a turn
   * that sends many. It gets the time that the others leave, or else a floor.
   */
  BULK(1);

  final int weight;

  WorkClass(int weight) {
    this.weight = weight;
  }
}
