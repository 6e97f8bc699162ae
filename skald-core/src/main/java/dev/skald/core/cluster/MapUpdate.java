package dev.skald.core.cluster;

import dev.skald.core.frame.Frames;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;

/**
 * Some part of a cluster's map. It may be old, since {@link ClusterMap#learn} keeps only the later.
 */
public record MapUpdate(List<NodeSpec> nodes, List<ShardSpec> shards) {
  public static MapUpdate read(Input in) {
    return new MapUpdate(in.list(NodeSpec::read), in.list(ShardSpec::read));
  }

  public Output writeTo(Output out) {
    out.list(nodes, node -> node.writeTo(out));
    out.list(shards, shard -> shard.writeTo(out));
    return out;
  }

  /** A frame for any node, which answers only if it knows better. */
  public byte[] toFrame() {
    return writeTo(Frames.start(Frames.Kind.MAP_UPDATE, 0, 256)).toBytes();
  }
}
