package dev.skald.node.thread;

import com.sun.jna.LastErrorException;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells Linux which of a node's threads may wait for a core. None of it needs privileges, and a
 * node works without it, with longer waits.
 */
public final class Priorities {
  private static final Logger LOG = LoggerFactory.getLogger(Priorities.class);

  /** A sixth of a normal thread's share. With much less, a full node would never get warm. */
  private static final int NICENESS = 8;

  private static final int THIS_THREAD = 0;
  private static final int PRIO_PROCESS = 0;
  private static final int SCHED_BATCH = 3;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;
  private static final int SCHED_ATTR_BYTES = 48;
  private static final int SCHED_FLAGS_OFFSET = 8;
  private static final int SCHED_RUNTIME_OFFSET = 24;
  private static final long SHORTEST_SLICE_NANOS = 100_000;

  /** Few C libraries wrap sched_setattr. The next number is that of sched_getattr. */
  private static final Map<String, Long> SCHED_SETATTR = Map.of("x86-64", 314L, "aarch64", 274L);

  private interface Change {
    void make() throws IOException;
  }

  private Priorities() {}

  /**
   * Lowers the JVM's optimising compiler. A cold node under load gains far more from the quick one,
   * which would otherwise get under half a core.
   */
  public static void lowerC2() {
    attempt("The compiler", () -> NativeThreads.named("C2 Compiler").forEach(Priorities::lower));
  }

  /** The threads that this one starts inherit its priority. */
  public static void lowerThisThread() {
    attempt(Thread.currentThread().getName(), () -> lower(THIS_THREAD));
  }

  /**
   * Puts RocksDB's compaction threads in the batch class, where one that wakes waits for its turn
   * on a busy core. Each keeps a normal thread's share, since writes stop if compaction falls
   * behind. With any less, another process could starve it while the loops still get their time.
   */
  public static void compactAsBatchWork() {
    attempt(
        "Compaction",
        () -> {
          for (int thread : NativeThreads.named("rocksdb:low")) {
            LibC.call("sched_setscheduler", thread, SCHED_BATCH, new int[] {0});
          }
        });
  }

  /**
   * Gives this thread the shortest time slice. From Linux 6.12, it can then take a busy core as it
   * wakes, where it would wait for milliseconds. Its share of the CPU stays the same.
   */
  public static void wakeThisThreadPromptly() {
    Long setAttributes = SCHED_SETATTR.get(Platform.ARCH);
    if (setAttributes == null) {
      return;
    }
    attempt(
        Thread.currentThread().getName(),
        () -> {
          byte[] attributes = new byte[SCHED_ATTR_BYTES];
          LibC.call("syscall", setAttributes + 1, THIS_THREAD, attributes, SCHED_ATTR_BYTES, 0);
          ByteBuffer.wrap(attributes)
              .order(ByteOrder.nativeOrder())
              .putLong(SCHED_FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK)
              .putLong(SCHED_RUNTIME_OFFSET, SHORTEST_SLICE_NANOS);
          LibC.call("syscall", setAttributes, THIS_THREAD, attributes, 0);
        });
  }

  private static void lower(int thread) {
    LibC.call("setpriority", PRIO_PROCESS, thread, NICENESS);
  }

  private static void attempt(String whose, Change change) {
    try {
      if (Platform.isLinux()) { // Elsewhere a nice value would apply to the whole process.
        change.make();
      }
    } catch (IOException | LastErrorException | LinkageError e) {
      LOG.info("{} keeps its priority, which may slow requests: {}", whose, e.toString());
    }
  }
}
