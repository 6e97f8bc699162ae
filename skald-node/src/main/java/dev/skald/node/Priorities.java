package dev.skald.node;

import com.sun.jna.Function;
import com.sun.jna.Platform;
import dev.skald.node.storage.rocks.NativeThreads;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the work of warming up yield to real work, on Linux. */
final class Priorities {
  private static final Logger LOG = LoggerFactory.getLogger(Priorities.class);

  /** A sixth of a normal thread's share. With much less, a full node would never get warm. */
  private static final int NICENESS = 8;

  private static final int THIS_THREAD = 0;

  private Priorities() {}

  /**
   * Lowers the JVM's optimising compiler. A cold node under load gains far more from the quick one,
   * which would otherwise get under half a core.
   */
  static void lowerC2() {
    try {
      NativeThreads.named("C2 Compiler").forEach(Priorities::lower);
    } catch (IOException e) {
      LOG.debug("The compiler's threads can't be found", e);
    }
  }

  /** The threads that this one starts inherit its priority. */
  static void lowerThisThread() {
    lower(THIS_THREAD);
  }

  private static void lower(int thread) {
    try {
      if (Platform.isLinux()) { // Elsewhere it would apply to the whole process.
        Function.getFunction(Platform.C_LIBRARY_NAME, "setpriority")
            .invokeInt(new Object[] {0, thread, NICENESS});
      }
    } catch (LinkageError e) {
      LOG.debug("A thread keeps its priority", e);
    }
  }
}
