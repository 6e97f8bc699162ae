package dev.skald.node.storage.rocks;

import com.sun.jna.Function;
import com.sun.jna.LastErrorException;
import com.sun.jna.Platform;
import java.io.IOException;
import org.rocksdb.Env;
import org.rocksdb.Priority;
import org.slf4j.LoggerFactory;

/**
 * Starts the process's compaction threads, in Linux's idle class. The scheduler counts a core that
 * runs one as free. At any nice value it would not, and would queue the loops behind each other.
 */
final class CompactionThreads {
  /** The most compactions that one store runs at once. RocksDB adds threads if there are fewer. */
  static final int FOR_A_STORE = 3;

  private static final String NAME = "rocksdb:low";
  private static final int SCHED_IDLE = 5;

  private CompactionThreads() {}

  static void start() {
    int count = Math.max(FOR_A_STORE, Runtime.getRuntime().availableProcessors() / 2);
    Env.getDefault().setBackgroundThreads(count, Priority.LOW);
    try {
      Function setClass =
          Function.getFunction(
              Platform.C_LIBRARY_NAME, "sched_setscheduler", Function.THROW_LAST_ERROR);
      for (int thread : NativeThreads.named(NAME)) {
        setClass.invokeInt(new Object[] {thread, SCHED_IDLE, new int[] {0}});
      }
    } catch (IOException | LastErrorException | LinkageError e) {
      LoggerFactory.getLogger(CompactionThreads.class)
          .warn("Compaction can't have a low priority, and may slow requests: {}", e.toString());
    }
  }
}
