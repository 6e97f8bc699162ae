package dev.skald.core.channel;

import dev.skald.core.routing.Leaders;

/**
 * How long housekeeping waits for other traffic, while its shard's commits are flowing.
 *
 * <p>A parcel is <i>patient</i> if it holds only releases of keys, and replies to the steps that
 * its receiver has just sent. Its sender does not watch for a receipt, since another notices any
 * loss that matters: the receipt for those steps {@linkplain Receipt#replies names the replies},
 * and the steps stay unconfirmed, and are repeated, until the replies have been handled.
 */
final class PiggybackWaits {
  /** A release then leaves with the next commit, since its object can't be deleted meanwhile. */
  static final long RELEASE_MILLIS = 2 * Leaders.TICK_MILLIS;

  /** This is long enough for a reply's receipt to ride on the release of that step's key. */
  static final long RECEIPT_TICKS = 4000 / Leaders.TICK_MILLIS;

  /** After this, the sender repeats the parcel and asks for a prompt receipt. */
  static final long SENDER_MILLIS = 5000;

  /** A channel with more than this unconfirmed is not patient, so its window stays open. */
  static final int MOST_BYTES = 16 << 10;

  private PiggybackWaits() {}
}
