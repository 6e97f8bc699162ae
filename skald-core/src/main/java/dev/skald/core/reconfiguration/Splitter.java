package dev.skald.core.reconfiguration;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.context.Context;
import dev.skald.core.frame.Frames;
import dev.skald.core.replication.Replica;
import dev.skald.core.state.CheckpointPolicy;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Placement;
import dev.skald.core.state.Rows;
import dev.skald.core.state.UpperHalf;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A leader's part in halving its shard: it stops running turns, commits a last batch for the whole,
 * and then makes the {@link SplitEntry} entry. The argument is in journal/splitting.md.
 */
public final class Splitter {
  /** An order lapses unless the directory repeats it within this time. */
  private static final long ORDER_MILLIS = 2000;

  /** The longest wait for a checkpoint beforehand, which leaves little to save during the pause. */
  private static final long CHECKPOINT_MILLIS = 1000;

  private final Context context;
  private final Replica replica;
  private final CheckpointPolicy checkpoints;
  private final LostChanges lost;
  private long noticeLapsesAt = Long.MIN_VALUE;
  private long closesBy;
  private int orderedEpoch;
  private long lapsesAt = Long.MIN_VALUE;
  private boolean closing;

  /** Whether the shard still has the {@link UpperHalf} row of its last split. */
  private boolean remembersHalf;

  public Splitter(
      Context context, Replica replica, CheckpointPolicy checkpoints, boolean remembersHalf) {
    this.remembersHalf = remembersHalf;
    this.checkpoints = checkpoints;
    this.context = context;
    this.replica = replica;
    lost = new LostChanges(context);
  }

  /** Asks for the shard to be halved, if it is still in {@code epoch}. */
  public void order(int epoch) {
    orderedEpoch = epoch;
    lapsesAt = context.loop.millis() + ORDER_MILLIS;
  }

  /**
   * Goes on if every replica has just answered. Call it only if no other change is under way, and
   * the upper half of any earlier split has committed an entry. {@code mayClose} is asked once all
   * else is ready.
   */
  public void tick(BooleanSupplier mayClose) {
    if (remembersHalf) {
      remembersHalf = false;
      context.rows.delete(UpperHalf.KEY);
    }
    if (!closing && lost.includeSplit()) {
      close(); // Its upper half is down until then, and one replica will never answer.
    }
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
      checkpoints.hurry();
      byte[] notice = Frames.start(Frames.Kind.SPLIT_NOTICE, whole.id(), 0).toBytes();
      peers.forEach(peer -> context.loop.send(peer, notice));
    } else if (!checkpoints.hurrying() || now >= closesBy) {
      if (!mayClose.getAsBoolean()) {
        // Calls are now held back for it, and that wait has a limit of its own.
        lapsesAt = noticeLapsesAt = now + ORDER_MILLIS;
        return;
      }
      close();
    }
  }

  private void close() {
    closing = true;
    replica.setLearners(List.of());
    context.prepareSplit();
  }

  /** Whether no more turns may run. */
  public boolean closing() {
    return closing;
  }

  /** The entry that follows {@code state}, which must hold the last batch. */
  public byte[] entry(CommittedState state) {
    Rows rows = new Rows(state);
    ShardSpec whole = Placement.get(rows, context.shard);
    boolean again = lost.includeSplit();
    ShardSpec lower = again ? lost.lowerHalf() : whole.lowerHalf();
    ShardSpec upper = again ? lost.upperHalf() : whole.upperHalf();
    lower = lower.after(context.cuts.latestCommitted());
    upper = upper.after(context.cuts.latestCommitted());
    Placement.put(rows, lower);
    rows.put(UpperHalf.KEY, new UpperHalf(upper, state.position().term()));
    return new SplitEntry(lower, upper, rows.seal(state.time())).toPayload();
  }
}
