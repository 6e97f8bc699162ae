package dev.skald.core.channel;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * What must reach a receiver before a channel's first parcel: the first {@code parcels} of another
 * shard's channel, on which the same senders wrote before a split gave them to this one.
 */
public record Predecessor(int source, long parcels) {
  public static final Predecessor NONE = new Predecessor(0, 0);

  public static Predecessor read(Input in) {
    long parcels = in.varlong();
    return parcels == 0 ? NONE : new Predecessor(in.i32(), parcels);
  }

  Output writeTo(Output out) {
    return parcels == 0 ? out.varint(0) : out.varint(parcels).i32(source);
  }
}
