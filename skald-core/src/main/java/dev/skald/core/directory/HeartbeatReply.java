package dev.skald.core.directory;

import dev.skald.core.cluster.MapUpdate;
import dev.skald.core.frame.Frames;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link Heartbeat}.
 *
 * @param leader the sender if it leads the directory, or else who it thinks does, or -1
 * @param vouchedRun a run of the receiver, if the update has every shard that it was given before
 *     that began, or else 0
 * @param update all that the directory recorded after version {@code after}, up to {@code upTo}
 * @param stamp from the directory itself
 */
record HeartbeatReply(
    int leader,
    long after,
    long upTo,
    long vouchedRun,
    MapUpdate update,
    List<Order> orders,
    BuildReport.Reply builds,
    @Nullable Stamp stamp) {
  static HeartbeatReply read(Input in) {
    return new HeartbeatReply(
        in.varint() - 1,
        in.varlong(),
        in.varlong(),
        in.varlong(),
        MapUpdate.read(in),
        in.list(Order::read),
        BuildReport.Reply.read(in),
        in.remaining() > 0 ? Stamp.read(in) : null);
  }

  byte[] toFrame() {
    Output out = Frames.start(Frames.Kind.HEARTBEAT_REPLY, Directory.SHARD, 64);
    update
        .writeTo(out.varint(leader + 1L).varint(after).varint(upTo).varint(vouchedRun))
        .list(orders, order -> order.writeTo(out));
    builds.writeTo(out);
    return (stamp == null ? out : stamp.writeTo(out)).toBytes();
  }
}
