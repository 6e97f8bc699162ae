package dev.skald.testkit.storage;

import dev.skald.core.port.Storage;
import java.util.List;
import java.util.NavigableMap;
import java.util.random.RandomGenerator;

/** One node's simulated disk, which outlives its process. */
public final class SimStorage {
  /** Runs the disk's work on virtual time. Work for a process that has died does nothing. */
  public interface Scheduler {
    void schedule(long delayMicros, Runnable task);
  }

  /** A copy of a disk. */
  public static final class Image {}

  /** Makes an empty disk. */
  public SimStorage(Scheduler scheduler, RandomGenerator random) {}

  /** Founds the replicas of a new cluster. */
  public void format(List<Integer> shards) {}

  /** Recovers the disk for a new process. With the only copy, damage throws DamagedException. */
  public Storage start(boolean onlyCopy) {
    throw new UnsupportedOperationException();
  }

  /** Ends the process. What it had written survives, until a power loss. */
  public void crash() {}

  /** Ends the process, if any, and drops, tears or reorders what was not synced. */
  public void powerLoss() {}

  /** Copies the disk as it is, at any time. */
  public Image copy() {
    throw new UnsupportedOperationException();
  }

  /** Ends the process, if any, and puts back a copy. */
  public void restore(Image image) {}

  /** Ends the process, if any, and empties the disk. */
  public void wipe() {}

  /** Flips a bit in the log. Like an old disk, this can lose what the node acknowledged. */
  public void damageLog() {}

  /** Damages one row of a store, which is found when it is next read or exported. */
  public void damageStore(int shard) {}

  /** While the disk is full, nothing becomes durable. */
  public void setFull(boolean full) {}

  /** Multiplies every latency; 1 is normal. */
  public void setSlowdown(int factor) {}

  /** A store's durable rows. */
  public NavigableMap<byte[], byte[]> rows(int shard) {
    throw new UnsupportedOperationException();
  }
}
