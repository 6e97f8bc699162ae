package dev.skald.core.channel;

import dev.skald.core.state.Resident;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Output;

/** The two forms in which a store holds a channel's one unconfirmed parcel. */
public final class StoredParcel {
  private static final ChannelSpec SPEC =
      ChannelSpec.unused(0, 1, 2, Lane.EVENTS, Predecessor.NONE);

  private StoredParcel() {}

  public static byte[] spilledKey() {
    return SPEC.rowOf(0).bytes();
  }

  public static byte[] residentKey() {
    return Table.META.key().u8(Resident.Kind.CHANNELS.ordinal()).toBytes();
  }

  /** A stream with no image, and the two records that {@link Backlogs} has for a channel. */
  public static byte[] resident(Output parcel) {
    Output stream = new Output(128).varint(0);
    SPEC.writeTo(stream.u8(1).varint(0));
    stream.u8(2).varint(0).varint(0).varint(1).varint(parcel.size()).varint(1).varint(1);
    return stream.varint(parcel.size()).raw(parcel.toBytes()).toBytes();
  }
}
