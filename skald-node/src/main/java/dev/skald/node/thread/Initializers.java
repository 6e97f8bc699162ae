package dev.skald.node.thread;

import java.time.Duration;
import java.util.Arrays;

/**
 * The JVM runs a class's static initializer once. If that fails, as an interrupt makes it when it
 * reads a file, the class is lost to the whole process. So an overdue thread is left to finish one.
 */
public final class Initializers {
  /** Other threads that need the class wait meanwhile, so one that never ends is better broken. */
  public static final Duration PATIENCE = Duration.ofMinutes(1);

  private Initializers() {}

  public static boolean runIn(Thread thread) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals("<clinit>"));
  }
}
