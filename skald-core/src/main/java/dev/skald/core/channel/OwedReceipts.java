package dev.skald.core.channel;

import static dev.skald.core.channel.IncomingChannel.NEVER;

import dev.skald.core.context.BatchContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Decides when an {@link Inbox} sends the receipts that have found no parcel to ride on. */
final class OwedReceipts {
  /** A receipt waits this long for a parcel to ride on, which is one whole tick. */
  private static final int TICKS_OWED = 2;

  /** It does not wait if it confirms this much. */
  private static final int PROMPT_RECEIPT_BYTES = 24 << 10;

  /**
   * Beyond this many in a tick, receipts wait longer. In a large cluster, nearly every parcel would
   * otherwise have one of its own.
   */
  private static final int RECEIPTS_PER_TICK = 24;

  private static final int MOST_TICKS_LATE = 3;

  private final BatchContext context;
  private final Consumer<IncomingChannel> sender;
  private final List<IncomingChannel> owed = new ArrayList<>();
  private long ticks;

  OwedReceipts(BatchContext context, Consumer<IncomingChannel> sender) {
    this.context = context;
    this.sender = sender;
  }

  /** The shard has committed the handling of the parcels before number {@code handled}. */
  void confirm(IncomingChannel source, long handled, int bytes, boolean patient) {
    source.committed = handled;
    source.unconfirmedBytes += bytes;
    if (source.unconfirmedBytes >= PROMPT_RECEIPT_BYTES) {
      sender.accept(source);
    } else if (patient) {
      owe(source);
    } else {
      owe(source, TICKS_OWED);
    }
  }

  void owe(IncomingChannel source, int withinTicks) {
    source.receiptDue = Math.min(source.receiptDue, ticks + withinTicks);
    owe(source);
  }

  private void owe(IncomingChannel source) {
    source.owedSince = Math.min(source.owedSince, ticks);
    if (!source.listed) {
      source.listed = true;
      owed.add(source);
    }
  }

  void tick() {
    ticks++;
    int sent = 0;
    for (IncomingChannel source : owed) {
      if (source.receiptDue == NEVER && source.owedSince != NEVER) {
        linger(source);
      }
      if (ticks - source.receiptDue >= (sent < RECEIPTS_PER_TICK ? 0 : MOST_TICKS_LATE)) {
        sender.accept(source);
        sent++;
      }
      source.listed = source.owedSince != NEVER;
    }
    owed.removeIf(source -> !source.listed);
  }

  /** A patient parcel's receipt at last leaves among a batch's outputs, and shares their writes. */
  private void linger(IncomingChannel source) {
    if (!context.batch.flowing()) {
      source.receiptDue = source.owedSince + TICKS_OWED;
    } else if (ticks - source.owedSince == PiggybackWaits.RECEIPT_TICKS) {
      context.batch.alongside(() -> sender.accept(source));
    }
  }
}
