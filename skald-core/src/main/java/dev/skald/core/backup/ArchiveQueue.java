package dev.skald.core.backup;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.memory.Budget;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Placement;
import dev.skald.core.state.Rows;
import dev.skald.model.wire.Format;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a node's leaders leave their segments for the one thread that ships them, and where its
 * replicas say how far the archive has got. Any thread may use it.
 */
public final class ArchiveQueue {
  /** Lets the simulation see the states that the archive must be able to bring back. */
  public interface Watcher {
    void applied(int shard, byte[] payload, CommittedState state);
  }

  private record Waiting(Segment segment, Runnable onStored) {}

  private record Outlet(long destination, Budget.Account memory, Runnable wake) {}

  /** For the shards that have no other node. */
  public final CutClock clock = new CutClock();

  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private final Map<Integer, Restorable.Reach> replicas = new HashMap<>();
  private volatile @Nullable Outlet outlet;
  private volatile Watcher watcher = (shard, payload, state) -> {};
  private long bytes;

  /** Has the node's leaders cut every second. {@code wake} runs when there is something to ship. */
  public void open(long destination, Budget budget, Runnable wake) {
    outlet = new Outlet(destination, budget.open(() -> 0), wake);
  }

  public synchronized void close() {
    stored(waiting.size(), false);
    replicas.clear();
    outlet = null;
  }

  public boolean isOpen() {
    return outlet != null;
  }

  /** What a shard with these rows records as the place that this node ships to. */
  public long destination(Rows rows) {
    Outlet open = outlet;
    return open != null && rows.writes(Format.V7) ? open.destination : 0;
  }

  public void watch(Watcher next) {
    watcher = next;
  }

  public Watcher watcher() {
    return watcher;
  }

  public synchronized boolean hasRoom() {
    Outlet open = outlet;
    return open != null && open.memory.hasRoom();
  }

  /** {@code onStored} runs on the shipper's thread, in the order of the segments. */
  public synchronized void add(Segment segment, Runnable onStored) {
    Outlet open = outlet;
    if (open != null) {
      waiting.add(new Waiting(segment, onStored));
      bytes += weightOf(segment);
      open.memory.hold(bytes);
      if (segment.link().endsInCut() || !open.memory.hasRoom()) {
        open.wake.run();
      }
    }
  }

  /** An idle shard's batches are far smaller than the objects that hold them. */
  private static long weightOf(Segment segment) {
    return 256 + 32L * segment.batches().size() + segment.bytes();
  }

  /** They stay until they have been {@link #stored}. */
  public synchronized List<Segment> waiting() {
    return waiting.stream().map(Waiting::segment).toList();
  }

  /** The bucket has the first so many. */
  public void stored(int count) {
    stored(count, true);
  }

  private synchronized void stored(int count, boolean tell) {
    for (int i = 0; i < count && !waiting.isEmpty(); i++) {
      Waiting gone = waiting.remove();
      bytes -= weightOf(gone.segment);
      if (tell) {
        gone.onStored.run();
      }
    }
    Outlet open = outlet;
    if (open != null) {
      open.memory.hold(bytes);
    }
  }

  /** Takes a replica's committed rows. They tell nothing if its leader ships elsewhere. */
  public void report(ShardSpec spec, Rows rows) {
    Archived row = Archived.in(rows);
    if (row != null && row.destination() == destination(rows)) {
      int end = Placement.get(rows, spec).end();
      Restorable.Reach reach =
          new Restorable.Reach(
              spec.id(), end, row.since(), row.mark().cut(), CutDoubt.in(rows).cut());
      synchronized (this) {
        replicas.put(spec.id(), reach);
      }
    }
  }

  public synchronized void forget(int shard) {
    replicas.remove(shard);
  }

  /** What the node's replicas have last reported. */
  public synchronized List<Restorable.Reach> reaches() {
    return List.copyOf(replicas.values());
  }
}
