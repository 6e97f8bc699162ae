package dev.skald.core.leader;

import dev.skald.core.channel.FullWindows;
import dev.skald.core.channel.Outbox;
import java.util.function.BooleanSupplier;

/**
 * A kind of bulk work that waits while a receiver that its last slice sent to is behind. It has one
 * slice in each tick regardless, since events that lead to more events can keep one behind for
 * ever.
 */
final class BulkSender {
  private final Outbox outbox;
  private final BooleanSupplier hasWork;
  private final Runnable work;
  private final FullWindows full = new FullWindows();
  private boolean owedSlice;

  BulkSender(Outbox outbox, BooleanSupplier hasWork, Runnable work) {
    this.outbox = outbox;
    this.hasWork = hasWork;
    this.work = work;
  }

  boolean ready() {
    return hasWork.getAsBoolean() && (owedSlice || outbox.hasRoomIn(full));
  }

  void run() {
    owedSlice = false;
    outbox.runBulk(work, full);
  }

  void tick() {
    owedSlice = true;
  }
}
