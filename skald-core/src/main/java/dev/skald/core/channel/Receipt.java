package dev.skald.core.channel;

import dev.skald.core.cluster.Topology;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;

/**
 * A receiver's word to the sender of a channel.
 *
 * @param end where the receiver's range ends now. It has passed over messages beyond that.
 * @param era the latest of the sender's {@link Restarts} that it has allowed for
 * @param handled every parcel before this one has taken effect, durably
 * @param resendFrom the parcel that it is missing, or -1
 * @param window how many bytes may be on their way
 * @param holdMillis for how long the sender should refuse new work that needs the receiver
 * @param delayMillis the longest that a parcel took from its arrival, since the last receipt
 * @param queued whether it holds parcels that it has yet to handle
 * @param replies {@code handled} counts only once this many of the parcels that it has sent back on
 *     the urgent lane have been handled. It is 0 unless some of those are {@linkplain
 *     PiggybackWaits patient}.
 */
public record Receipt(
    int destination,
    int end,
    Lane lane,
    int era,
    long handled,
    long resendFrom,
    int window,
    int holdMillis,
    int delayMillis,
    boolean queued,
    long replies) {
  // The bits of the last byte. The second is from format 6 on, and `replies` follows it.
  private static final int QUEUED = 1;
  private static final int HAS_REPLIES = 2;

  public Receipt {
    if (destination < 0 || end <= destination || end > Topology.HASHES) {
      throw new MalformedException("a receipt is for no range");
    }
  }

  public static Receipt read(Input in) {
    int flags;
    return new Receipt(
        in.i32(),
        in.i32(),
        Lane.read(in),
        in.varint(),
        in.varlong(),
        in.varlong() - 1,
        in.varint(),
        in.varint(),
        in.varint(),
        ((flags = in.u8()) & QUEUED) != 0,
        (flags & HAS_REPLIES) != 0 ? in.varlong() : 0);
  }

  /** As it counts once its {@link #replies} have been handled, with the parcel still missing. */
  Receipt withoutReplies(long missing) {
    return new Receipt(
        destination, end, lane, era, handled, missing, window, holdMillis, delayMillis, queued, 0);
  }

  Output writeTo(Output out) {
    out.i32(destination)
        .i32(end)
        .u8(lane.ordinal())
        .varint(era)
        .varint(handled)
        .varint(resendFrom + 1)
        .varint(window)
        .varint(holdMillis)
        .varint(delayMillis)
        .u8((queued ? QUEUED : 0) | (replies > 0 ? HAS_REPLIES : 0));
    return replies > 0 ? out.varint(replies) : out;
  }
}
