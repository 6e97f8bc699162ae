package dev.skald.testkit.cluster;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Order;
import dev.skald.core.frame.Frames;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Leaves a move's last entries with just one member of the next group. The others still get
 * heartbeats, as over a link that drops large packets, so the move goes ahead.
 */
final class LopsidedMove {
  /** No heartbeat is this long. */
  static final int LARGE_BYTES = 80;

  private final ShardSpec before;
  private final List<Integer> next;
  private final int holder;

  /** How many more large frames reach the newcomer, which needs its copy first. */
  private int passes;

  LopsidedMove(ShardSpec before, Order order, RandomGenerator random) {
    this.before = before;
    next = order.nodes();
    List<Integer> staying = next.stream().filter(before::isOn).toList();
    holder = staying.get(random.nextInt(staying.size()));
    passes = random.nextInt(1, 4);
  }

  /** The one member of the next group that gets everything. */
  int holder() {
    return holder;
  }

  boolean loses(Network.Frame frame) {
    return frame.kind() == Frames.Kind.REPLICATION
        && frame.target() == before.id()
        && frame.bytes().length > LARGE_BYTES
        && frame.to() != holder
        && next.contains(frame.to())
        && (before.isOn(frame.to()) || passes-- <= 0);
  }

  boolean isAnnouncedBy(ShardSpec shard) {
    return shard.id() == before.id() && shard.generation() == before.generation() + 1;
  }
}
