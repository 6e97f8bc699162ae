package dev.skald.core.call;

import dev.skald.core.state.DueQueue;

/**
 * One part of a {@link CallQueue}. Each action's held-back calls have a line of their own, and so
 * do its undos. Then calls that keep failing are in the way of no other action's. Those that have
 * failed for long have a further line, to be out of the way of their own action's.
 *
 * <p>A row names its line in one byte: the queue in the low bits, and above them a number. Line 0
 * takes any call. Nothing depends on which line a call is in, so builds may number them
 * differently.
 */
final class CallLine {
  private static final int QUEUE_BITS = 3;
  private static final CallQueue[] QUEUES = CallQueue.values();

  /** The low bits of a line of chronic calls. No queue has that position. */
  private static final int CHRONIC = 7;

  /** An action's lines are shared only if its service has more actions than this. */
  private static final int MOST_ACTIONS = 15;

  final int id;
  final DueQueue rows;
  final LineDeadlines deadlines = new LineDeadlines();
  int count;

  CallLine(int id, DueQueue rows) {
    this.id = id;
    this.rows = rows;
  }

  /** The line for the action that is at that place among its service's. */
  static int idOf(CallQueue queue, int action, boolean undo) {
    return idOf(queue, numberOf(action, undo));
  }

  static int idOf(CallQueue queue, int number) {
    return number << QUEUE_BITS | queue.ordinal();
  }

  static int numberOf(int action, boolean undo) {
    return 1 + 2 * (action % MOST_ACTIONS) + (undo ? 1 : 0);
  }

  /** What its action's lines in all queues share. */
  int number() {
    return id >> QUEUE_BITS;
  }

  /** The line for the chronic calls of that line of {@link CallQueue#FAILING}. */
  static int chronic(int id) {
    return id | CHRONIC;
  }

  static CallQueue queueOf(int id) {
    int queue = id & ((1 << QUEUE_BITS) - 1);
    return queue == CHRONIC ? CallQueue.FAILING : QUEUES[queue];
  }
}
