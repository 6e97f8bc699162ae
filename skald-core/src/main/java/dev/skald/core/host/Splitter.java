package dev.skald.core.host;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.context.Context;
import dev.skald.core.frame.Frames;
import dev.skald.core.replication.Replica;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Placement;
import dev.skald.core.state.Rows;
import java.util.List;

/**
 * A leader's part in halving its shard: it stops running turns, commits a last batch for the whole,
 * and then makes the {@link Split} entry. The argument is in journal/splitting.md.
 */
final class Splitter {
  /** An order lapses unless the directory repeats it within this time. */
  private static final long ORDER_MILLIS = 2000;

  /** The longest wait for a checkpoint beforehand, which leaves little to save during the pause. */
  private static final long CHECKPOINT_MILLIS = 1000;

  private final Context context;
  private final Replica replica;
  private final Checkpointer checkpointer;
  private long noticeLapsesAt = Long.MIN_VALUE;
  private long closesBy;
  private int orderedEpoch;
  private long lapsesAt = Long.MIN_VALUE;
  private boolean closing;

  Splitter(Context context, Replica replica, Checkpointer checkpointer) {
    this.checkpointer = checkpointer;
    this.context = context;
    this.replica = replica;
  }

  /** Asks for the shard to be halved, if it is still in {@code epoch}. */
  void order(int epoch) {
    orderedEpoch = epoch;
    lapsesAt = context.loop.millis() + ORDER_MILLIS;
  }

  /** Goes on if every replica has just answered. Call it only if no other change is under way. */
  void tick() {
    long now = context.loop.millis();
    if (closing || now >= lapsesAt) {
      return;
    }
    ShardSpec whole = Placement.get(context.rows, context.shard);
    List<Integer> peers = whole.nodes().stream().filter(n -> n != context.env.node()).toList();
    if (whole.epoch() != orderedEpoch
        || whole.end() - whole.id() < 2
        || !peers.stream().allMatch(replica::inStep)) {
      return;
    }
    if (now >= noticeLapsesAt) {
      noticeLapsesAt = now + ORDER_MILLIS;
      closesBy = now + CHECKPOINT_MILLIS;
      checkpointer.hurry();
      byte[] notice = Frames.start(Frames.Kind.SPLIT_NOTICE, whole.id(), 0).toBytes();
      peers.forEach(peer -> context.loop.send(peer, notice));
    } else if (!checkpointer.hurrying() || now >= closesBy) {
      closing = true;
      replica.teach(Replica.NOBODY);
      context.prepareSplit();
    }
  }

  /** Whether no more turns may run. */
  boolean closing() {
    return closing;
  }

  /** The entry that follows {@code state}, which must hold the last batch. */
  byte[] entry(CommittedState state) {
    Rows rows = new Rows(state);
    ShardSpec whole = Placement.get(rows, context.shard);
    Placement.put(rows, whole.lowerHalf());
    return new Split(whole.lowerHalf(), whole.upperHalf(), rows.seal(state.time())).toPayload();
  }
}
