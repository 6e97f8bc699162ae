package dev.skald.core.leader;

import dev.skald.core.channel.Outbox;
import java.util.function.BooleanSupplier;

/**
 * A kind of bulk work that waits while its shard's receivers are behind. It has one slice in each
 * tick regardless, since events that lead to more events can keep them behind for ever.
 */
final class BulkSender {
  private final Outbox outbox;
  private final BooleanSupplier hasWork;
  private final Runnable work;
  private boolean owedSlice;

  BulkSender(Outbox outbox, BooleanSupplier hasWork, Runnable work) {
    this.outbox = outbox;
    this.hasWork = hasWork;
    this.work = work;
  }

  boolean ready() {
    return hasWork.getAsBoolean() && (owedSlice || outbox.hasRoomForBulk(false));
  }

  void run() {
    owedSlice = false;
    work.run();
  }

  void tick() {
    owedSlice = true;
  }
}
