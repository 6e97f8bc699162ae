package dev.skald.core.host;

import dev.skald.core.context.Context;
import dev.skald.core.replication.Replica;
import dev.skald.core.routing.ShardSpec;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Placement;
import dev.skald.core.state.Rows;

/**
 * A leader's part in halving its shard: it stops running turns, commits a last batch for the whole,
 * and then makes the {@link Split} entry. The argument is in journal/splitting.md.
 */
final class Splitter {
  /** An order lapses unless the directory repeats it within this time. */
  private static final long ORDER_MILLIS = 2000;

  private final Context context;
  private final Replica replica;
  private int orderedEpoch;
  private long lapsesAt = Long.MIN_VALUE;
  private boolean closing;

  Splitter(Context context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  /** Asks for the shard to be halved, if it is still in {@code epoch}. */
  void order(int epoch) {
    orderedEpoch = epoch;
    lapsesAt = context.loop.millis() + ORDER_MILLIS;
  }

  /** Begins once every replica has just answered. Call it only if no other change is under way. */
  void tick() {
    if (closing || context.loop.millis() >= lapsesAt) {
      return;
    }
    ShardSpec whole = Placement.get(context.rows, context.shard);
    if (whole.epoch() == orderedEpoch
        && whole.end() - whole.id() > 1
        && whole.nodes().stream()
            .allMatch(node -> node == context.env.node() || replica.inStep(node))) {
      closing = true;
      replica.teach(Replica.NOBODY);
      context.sweep.prepare();
      context.hurry();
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
