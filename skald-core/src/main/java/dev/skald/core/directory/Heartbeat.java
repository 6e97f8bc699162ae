package dev.skald.core.directory;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.frame.Frames;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.List;

/**
 * What each node tells the directory once a second.
 *
 * @param version how much of the directory's record the node has seen
 * @param run names this run of the node's process until its map is vouched for, and is then 0
 * @param led the shards that it leads
 * @param loads how many turns each of those ran in the last second
 * @param peers the nodes that its replicas have heard from since its last report
 */
record Heartbeat(
    long version,
    long run,
    List<ShardSpec> led,
    List<Long> loads,
    List<Integer> peers,
    BuildReport build) {
  static Heartbeat read(Input in) {
    return new Heartbeat(
        in.varlong(),
        in.varlong(),
        in.list(ShardSpec::read),
        in.list(Input::varlong),
        in.list(Input::varint),
        BuildReport.read(in));
  }

  byte[] toFrame() {
    Output out = Frames.start(Frames.Kind.HEARTBEAT, Directory.SHARD, 128);
    out.varint(version).varint(run).varint(led.size());
    led.forEach(shard -> shard.writeTo(out));
    out.varint(loads.size());
    loads.forEach(out::varint);
    out.varint(peers.size());
    peers.forEach(out::varint);
    return build.writeTo(out).toBytes();
  }
}
