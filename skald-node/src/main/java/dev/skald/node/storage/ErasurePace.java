package dev.skald.node.storage;

import java.util.function.DoubleSupplier;

/**
 * How fast one pass of erasure rewrites the stores. Its floor is whatever ends it on time. It gets
 * ahead while the node has room, which lowers that floor for when the node has none.
 */
final class ErasurePace {
  /** An idle node goes this many times as fast as it must. */
  private static final double IDLE_FACTOR = 4;

  /** A pass that is late does what is left in this part of its time. */
  private static final int PARTS_WHEN_LATE = 10;

  private final DoubleSupplier spare;
  private final long endsBy;
  private final long leastMillis;
  private long bytesLeft;
  private volatile double floor;

  /** {@code spare} gives the share of the node's time that background work may take. */
  ErasurePace(long bytes, long millis, long now, DoubleSupplier spare) {
    this.spare = spare;
    endsBy = now + millis;
    leastMillis = Math.max(1, millis / PARTS_WHEN_LATE);
    bytesLeft = bytes;
    rewrote(0, now);
  }

  /** A store of so many bytes is done. RocksDB does not say how far it has got within one. */
  void rewrote(long bytes, long now) {
    bytesLeft -= bytes;
    floor = 1000.0 * bytesLeft / Math.max(leastMillis, endsBy - now);
  }

  /** Any thread may ask. */
  long bytesPerSecond() {
    return (long) (floor * Math.pow(IDLE_FACTOR, spare.getAsDouble()));
  }
}
