package dev.skald.core.channel;

import dev.skald.model.wire.Input;
import java.util.TreeMap;

/** The receiving end of one channel. */
final class IncomingChannel {
  static final long NEVER = Long.MAX_VALUE;

  final int shard;
  final Lane lane;
  final Marks.Mark mark;

  /** Whether it comes from the shard that receives it. */
  final boolean own;

  long expected;
  int node;

  // As much of the mark as has committed.
  long committed;
  int committedEra;

  /** The highest parcel that has come too early since the last receipt, or -1. */
  long tooEarly = -1;

  /** Those that came too early, by number. Sent again, they might overtake each other again. */
  final TreeMap<Long, Input> overtaking = new TreeMap<>();

  int unconfirmedBytes;

  /**
   * The parcels before this one need a prompt receipt. Later ones are {@link PiggybackWaits
   * patient}.
   */
  long prompt;

  /** Whether its next message was unreadable when it last came. */
  boolean dropped;

  /** The longest that one of its parcels has taken, since the last receipt. */
  long delayMillis;

  /** The tick at which its receipt leaves alone, if it is owed a prompt one. */
  long receiptDue = NEVER;

  /** The tick since which it has been owed a receipt of any kind. */
  long owedSince = NEVER;

  /** Receipts that count only once more of this channel's parcels have been handled. */
  final HeldReceipts heldReceipts = new HeldReceipts();

  /**
   * Whether it is on the list of {@link OwedReceipts}, where it stays until a tick though its
   * receipt has left.
   */
  boolean listed;

  IncomingChannel(int shard, Lane lane, Marks.Mark mark, boolean own) {
    this.own = own;
    this.shard = shard;
    this.lane = lane;
    this.mark = mark;
    committed = expected = mark.handled;
    committedEra = mark.era;
  }

  String name() {
    return "message from shard " + shard + " (" + lane + ")";
  }
}
