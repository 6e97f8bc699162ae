package dev.skald.core.channel;

import org.jspecify.annotations.Nullable;

/**
 * One shard's receipts that wait for their {@linkplain Receipt#replies replies} to be handled. Each
 * says all that those before it did, so it keeps only the first, which will count soonest, and the
 * latest.
 */
final class HeldReceipts {
  private @Nullable Receipt first;
  private @Nullable Receipt latest;

  void add(Receipt receipt) {
    if (first == null) {
      first = receipt;
    } else if (latest == null || receipt.handled() >= latest.handled()) {
      latest = receipt;
    }
  }

  /** Takes one that counts now that so many parcels of replies have been handled, if any does. */
  @Nullable Receipt poll(long replies) {
    Receipt next = first;
    if (next == null || next.replies() > replies) {
      return null;
    }
    first = latest;
    latest = null;
    return next;
  }

  void clear() {
    first = latest = null;
  }
}
