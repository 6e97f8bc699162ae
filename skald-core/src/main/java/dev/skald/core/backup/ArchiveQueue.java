package dev.skald.core.backup;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.memory.Budget;
import dev.skald.core.state.CommittedState;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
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

  private record Outlet(Budget.Account memory, Runnable wake) {}

  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private final Map<Integer, Archived> replicas = new HashMap<>();
  private final Set<Integer> lagging = new HashSet<>();
  private volatile @Nullable Outlet outlet;
  private volatile Watcher watcher = (shard, payload, state) -> {};
  private long bytes;

  /** Has the node's leaders cut every second. {@code wake} runs when there is something to ship. */
  public void open(Budget budget, Runnable wake) {
    outlet = new Outlet(budget.open(() -> 0), wake);
  }

  public synchronized void close() {
    stored(waiting.size(), false);
    replicas.clear();
    outlet = null;
  }

  public boolean isOpen() {
    return outlet != null;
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

  /** Takes a replica's committed row, which is null if its leader ships nothing. */
  public synchronized void report(int shard, @Nullable Archived row) {
    forget(shard);
    if (row != null) {
      replicas.put(shard, row);
    }
  }

  /** That replica is behind its leader, whose node speaks for the shard meanwhile. */
  public synchronized void reportLag(int shard) {
    replicas.remove(shard);
    lagging.add(shard);
  }

  public synchronized void forget(int shard) {
    replicas.remove(shard);
    lagging.remove(shard);
  }

  /** Only a backup of a later cut than this can be the base of all the node's shards. */
  public synchronized OptionalLong needsBaseAfter() {
    return replicas.values().stream().mapToLong(Archived::since).max();
  }

  /** The latest cut that all the node's {@code shards} can be restored to, given that base. */
  public synchronized OptionalLong restorable(List<ShardSpec> shards, long base) {
    return shards.stream()
        .filter(shard -> !lagging.contains(shard.id()))
        .map(shard -> Optional.ofNullable(replicas.get(shard.id())))
        .mapToLong(row -> row.filter(r -> r.since() < base).map(r -> r.mark().cut()).orElse(0L))
        .map(cut -> Math.max(base, Cuts.secondOf(cut)))
        .min();
  }
}
