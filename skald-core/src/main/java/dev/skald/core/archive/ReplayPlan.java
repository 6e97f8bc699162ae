package dev.skald.core.archive;

import dev.skald.core.backup.Segment;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.state.CommittedState;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * How one shard gets from a backup to a later cut.
 *
 * @param cut the shard as it then was, with no parts
 * @param base the place in the backup of the shard that it was, or that it split from
 */
public record ReplayPlan(ShardCut cut, int base, List<Step> steps) {
  private static final int CHECKPOINT_BYTES = 32 << 20;

  /** A segment, what its first shipper ran, and the objects that have it. */
  public record Step(Segment.Link link, Shipment.Program program, List<String> objects) {}

  /** Gives the batches of each step. It is asked in their order. */
  public interface Source {
    List<byte[]> batchesOf(Step step) throws IOException;
  }

  /** Lets a store work until it has saved a checkpoint. */
  public interface Waiter {
    void await(CompletableFuture<?> saved) throws IOException;
  }

  /** The same, for a node that holds no replica of it. */
  public ReplayPlan withoutMark() {
    ShardCut range =
        new ShardCut(cut.number(), cut.shard(), cut.end(), cut.node(), cut.time(), List.of());
    return new ReplayPlan(range, base, List.of());
  }

  /** Brings a store that has the base's files to the cut, durably. No application code runs. */
  public void replay(Store store, Source source, Waiter waiter) throws IOException {
    store.keepFrom(0); // Only a running node knows whether the retention has been raised.
    CommittedState state = new CommittedState(store);
    for (Step step : steps) {
      for (byte[] batch : source.batchesOf(step)) {
        Position last = state.position();
        state.apply(new Position(last.term(), last.index() + 1), batch);
      }
      if (state.unsavedBytes() > CHECKPOINT_BYTES) {
        checkpoint(state, waiter);
      }
    }
    checkpoint(state, waiter);
  }

  private static void checkpoint(CommittedState state, Waiter waiter) throws IOException {
    CompletableFuture<Long> saved = new CompletableFuture<>();
    if (state.checkpointNow(saved::complete)) {
      waiter.await(saved);
    }
  }
}
