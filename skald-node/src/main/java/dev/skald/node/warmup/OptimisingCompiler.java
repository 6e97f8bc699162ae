package dev.skald.node.warmup;

import com.sun.jna.Function;
import com.sun.jna.Platform;
import dev.skald.node.storage.NativeThreads;
import java.io.IOException;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the JVM's optimising compiler, C2. A cold node under load gains far more
 * from the quick compiler, which has one thread and would otherwise get under half a core.
 */
public final class OptimisingCompiler {
  /** A third of a normal thread's share. With much less, a full node would never get warm. */
  private static final int NICENESS = 5;

  private OptimisingCompiler() {}

  /** Does so on a thread of its own. */
  public static void lowerPrioritySoon() {
    Thread.ofPlatform().name("skald-start").daemon().start(OptimisingCompiler::lowerPriority);
  }

  static void lowerPriority() {
    try {
      for (int thread : NativeThreads.named("C2 Compiler")) {
        Function.getFunction(Platform.C_LIBRARY_NAME, "setpriority")
            .invokeInt(new Object[] {0, thread, NICENESS});
      }
    } catch (IOException | LinkageError e) {
      LoggerFactory.getLogger(OptimisingCompiler.class).debug("C2 keeps its priority", e);
    }
  }
}
