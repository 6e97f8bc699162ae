package dev.skald.node.loop;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Where the runtime does short work that may block, and so can't be done on a loop. */
public final class OffLoop {
  /**
   * Platform threads. Virtual ones share their carriers with the application, which can leave them
   * all stuck in native code.
   */
  public static final Executor THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("skald-off-loop-", 1).daemon().factory());

  private OffLoop() {}
}
