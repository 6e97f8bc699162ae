package dev.skald.node.backup;

import dev.skald.core.backup.ShardCut;
import dev.skald.core.shard.RetainedCut;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.StreamSupport;

/**
 * Has nodes keep cuts. It has a thread of its own, since one step of a backup may outlast a lease.
 */
final class CutLeases implements AutoCloseable {
  private static final long RENEW_MILLIS = RetainedCut.SHORTEST_LEASE_MILLIS / 4;

  /** Thousands of cuts are renewed less often. The usual lease is ten minutes. */
  private static final long MILLIS_A_CUT = 10;

  interface Keeper {
    void renew(ShardCut cut) throws IOException;
  }

  private final Set<Integer> asking = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  /** Other threads may change {@code cuts}. */
  CutLeases(Iterable<ShardCut> cuts, Keeper keeper) {
    Thread.startVirtualThread(
        () -> {
          for (int count = 0; !closed; ) {
            LockSupport.parkNanos(
                TimeUnit.MILLISECONDS.toNanos(Math.max(RENEW_MILLIS, MILLIS_A_CUT * count)));
            List<ShardCut> all = StreamSupport.stream(cuts.spliterator(), false).toList();
            KeptCut.byNode(all).forEach(its -> renewAside(its, keeper));
            count = all.size();
          }
        });
  }

  /** A node that is silent must not cost the others their leases. */
  private void renewAside(List<ShardCut> cuts, Keeper keeper) {
    int node = cuts.getFirst().node();
    if (asking.add(node)) {
      Thread.startVirtualThread(
          () -> {
            cuts.forEach(cut -> renew(cut, keeper));
            asking.remove(node);
          });
    }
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
