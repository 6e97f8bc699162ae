package dev.skald.core.channel;

import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * All about a channel that only a split or a loss of commits can change. It leads from the shard
 * {@code source} to the hashes from {@code destination} up to {@code end}.
 */
public record ChannelSpec(
    int source,
    int destination,
    int end,
    Lane lane,
    Predecessor predecessor,
    SharedParcels shared,
    Restarts restarts) {
  /** That of a channel which has carried nothing yet. */
  static ChannelSpec unused(int source, int destination, int end, Lane lane, Predecessor first) {
    return new ChannelSpec(
        source, destination, end, lane, first, SharedParcels.NONE, Restarts.NONE);
  }

  static ChannelSpec read(Input in) {
    return new ChannelSpec(
        in.i32(),
        in.i32(),
        in.i32(),
        Lane.read(in),
        Predecessor.read(in),
        SharedParcels.read(in),
        Restarts.read(in));
  }

  void writeTo(Output out) {
    out.i32(source).i32(destination).i32(end).u8(lane.ordinal());
    restarts.writeTo(shared.writeTo(predecessor.writeTo(out)));
  }

  ChannelSpec narrowed(int from, int to, SharedParcels parcels) {
    return new ChannelSpec(source, from, to, lane, predecessor, parcels, restarts);
  }

  /** The source is in a new era, which began at that parcel. */
  ChannelSpec restarted(int era, long number) {
    return new ChannelSpec(
        source, destination, end, lane, predecessor, shared, restarts.and(era, number));
  }

  /** The destination that a parcel was made for. */
  public int ownerOf(long number) {
    return shared.owner(number, destination);
  }

  /** Where a parcel is once it has spilled. */
  public Key rowOf(long number) {
    return Key.of(
        Table.OUTBOX.key().i32(source).i32(ownerOf(number)).u8(lane.ordinal()).i64(number));
  }
}
