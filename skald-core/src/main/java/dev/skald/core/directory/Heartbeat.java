package dev.skald.core.directory;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.frame.Frames;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What each node tells the directory once a second.
 *
 * @param version how much of the directory's record the node has seen
 * @param run names this run of the node's process until its map is vouched for, and is then 0
 * @param led the shards that it leads
 * @param loads how many turns each of those ran in the last second
 * @param peers the nodes that its replicas have heard from since its last report
 * @param stamp the least that the directory's clock can read, once it has sent a reading
 * @param groups one for each of {@code led} if there is a stamp, and otherwise none
 * @param retentionMillis the node's own, which is sent only with a stamp, or 0
 * @param vitals for the directory's {@code VitalsBoard}, or empty
 * @param pace sent only with a stamp, and from format 6
 */
record Heartbeat(
    long version,
    long run,
    List<ShardSpec> led,
    List<Long> loads,
    List<Integer> peers,
    BuildReport build,
    @Nullable Stamp stamp,
    List<GroupReport> groups,
    long retentionMillis,
    byte[] vitals,
    @Nullable NodeSpeed pace) {
  static Heartbeat read(Input in) {
    Heartbeat first = readUpToPace(in);
    return in.remaining() == 0
        ? first
        : first.with(first.groups.stream().map(group -> group.readOthers(in)).toList());
  }

  private Heartbeat with(List<GroupReport> whole) {
    return new Heartbeat(
        version, run, led, loads, peers, build, stamp, whole, retentionMillis, vitals, pace);
  }

  private static Heartbeat readUpToPace(Input in) {
    return new Heartbeat(
        in.varlong(),
        in.varlong(),
        in.list(ShardSpec::read),
        in.list(Input::varlong),
        in.list(Input::varint),
        BuildReport.read(in),
        in.remaining() > 0 ? Stamp.read(in) : null,
        in.remaining() > 0 ? in.list(GroupReport::read) : List.of(),
        in.remaining() > 0 ? in.varlong() : 0,
        in.remaining() > 0 ? in.bytes() : Bytes.EMPTY,
        in.remaining() > 0 ? NodeSpeed.read(in) : null);
  }

  byte[] toFrame() {
    Output out = Frames.start(Frames.Kind.HEARTBEAT, Directory.SHARD, 128);
    out.varint(version).varint(run).list(led, shard -> shard.writeTo(out));
    out.varints(loads);
    out.varints(peers);
    build.writeTo(out);
    if (stamp != null) {
      stamp.writeTo(out).list(groups, group -> group.writeTo(out));
      out.varint(retentionMillis);
      if (vitals.length > 0 || pace != null) {
        out.bytes(vitals);
      }
      if (pace != null) {
        pace.writeTo(out);
        if (groups.stream().anyMatch(group -> group.quietest().size() > 1)) {
          groups.forEach(group -> group.writeOthersTo(out));
        }
      }
    }
    return out.toBytes();
  }
}
