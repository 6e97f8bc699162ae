package dev.skald.node.backup;

import dev.skald.core.backup.ShardCut;
import dev.skald.core.shard.RetainedCut;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Has nodes keep cuts. It has a thread of its own, since one step of a backup may outlast a lease.
 */
final class CutLeases implements AutoCloseable {
  private static final long RENEW_MILLIS = RetainedCut.SHORTEST_LEASE_MILLIS / 4;

  interface Keeper {
    void renew(ShardCut cut) throws IOException;
  }

  private volatile boolean closed;

  /** Other threads may change {@code cuts}. */
  CutLeases(Iterable<ShardCut> cuts, Keeper keeper) {
    Thread.startVirtualThread(
        () -> {
          while (!closed) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RENEW_MILLIS));
            cuts.forEach(cut -> renew(cut, keeper));
          }
        });
  }

  private void renew(ShardCut cut, Keeper keeper) {
    try {
      if (!closed) {
        keeper.renew(cut);
      }
    } catch (IOException e) {
      // If the cut is lost and is still needed, reading it will say so.
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
