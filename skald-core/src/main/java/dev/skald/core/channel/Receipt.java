package dev.skald.core.channel;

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
    boolean queued) {
  public Receipt {
    if (end <= destination) {
      throw new MalformedException("a receipt is for no range");
    }
  }

  public static Receipt read(Input in) {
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
        in.bool());
  }

  Output writeTo(Output out) {
    return out.i32(destination)
        .i32(end)
        .u8(lane.ordinal())
        .varint(era)
        .varint(handled)
        .varint(resendFrom + 1)
        .varint(window)
        .varint(holdMillis)
        .varint(delayMillis)
        .bool(queued);
  }
}
