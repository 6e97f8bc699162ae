package dev.skald.node.storage;

import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Storage;
import dev.skald.core.port.Store;
import java.nio.file.Path;
import java.util.List;

/** A node's data folder. */
public final class NodeStorage implements Storage, AutoCloseable {
  public static final long DEFAULT_MEMORY_BYTES = 1L << 30;
  public static final long DEFAULT_RETAINED_LOG_BYTES = 2L << 30;

  private NodeStorage() {}

  /** Founds the replicas of a new cluster. Throws {@link StorageException} if it can't. */
  public static void format(Path dataDir, String clusterId, int node, List<Integer> shards) {
    throw new UnsupportedOperationException();
  }

  /** Locks the folder and recovers its log. Throws {@link StorageException} if it can't. */
  public static NodeStorage open(
      Path dataDir,
      String clusterId,
      int node,
      boolean onlyCopy,
      long memoryBytes,
      long retainedLogBytes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Log openLog(int shard, Loop loop) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Store openStore(int shard, Loop loop) {
    throw new UnsupportedOperationException();
  }

  /** Call it after the loops have stopped. */
  @Override
  public void close() {}
}
