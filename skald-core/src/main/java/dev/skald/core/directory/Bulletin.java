package dev.skald.core.directory;

import dev.skald.core.routing.Frames;
import dev.skald.core.routing.News;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.List;

/**
 * The answer to a {@link Hello}.
 *
 * @param leader the sender if it leads the directory, or else who it thinks does, or -1
 * @param vouchedRun a run of the receiver, if the news has every shard that it was given before
 *     that began, or else 0
 * @param news all that the directory recorded after version {@code after}, up to {@code upTo}
 */
record Bulletin(
    int leader,
    long after,
    long upTo,
    long vouchedRun,
    News news,
    List<Order> orders,
    BuildReport.Reply builds) {
  static Bulletin read(Input in) {
    return new Bulletin(
        in.varint() - 1,
        in.varlong(),
        in.varlong(),
        in.varlong(),
        News.read(in),
        in.list(Order::read),
        BuildReport.Reply.read(in));
  }

  byte[] toFrame() {
    Output out = Frames.start(Frames.Kind.BULLETIN, Directory.SHARD, 64);
    news.writeTo(out.varint(leader + 1L).varint(after).varint(upTo).varint(vouchedRun))
        .varint(orders.size());
    orders.forEach(order -> order.writeTo(out));
    return builds.writeTo(out).toBytes();
  }
}
