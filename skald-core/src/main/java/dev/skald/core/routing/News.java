package dev.skald.core.routing;

import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.List;

/** Some part of a cluster's map. It may be old, since {@link Atlas#learn} keeps only the later. */
public record News(List<NodeSpec> nodes, List<ShardSpec> shards) {
  public static News read(Input in) {
    return new News(in.list(NodeSpec::read), in.list(ShardSpec::read));
  }

  public Output writeTo(Output out) {
    out.varint(nodes.size());
    nodes.forEach(node -> node.writeTo(out));
    out.varint(shards.size());
    shards.forEach(shard -> shard.writeTo(out));
    return out;
  }

  /** A frame for any node, which answers only if it knows better. */
  public byte[] toFrame() {
    return writeTo(Frames.start(Frames.Kind.NEWS, 0, 256)).toBytes();
  }
}
