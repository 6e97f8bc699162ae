package dev.skald.testkit.cluster;

import org.jspecify.annotations.Nullable;

/** Stands in for a kill in the middle of a handler, which one thread can't really have. */
public final class MidTurn {
  private static final ThreadLocal<@Nullable Node> RUNNING = new ThreadLocal<>();

  private MidTurn() {}

  /** Called by a handler: {@link Node#crashInTurns} may later leave it noted as running. */
  public static void reached() {
    Node node = RUNNING.get();
    if (node != null) {
      node.disk().rememberRunningWork();
    }
  }

  static void on(@Nullable Node node) {
    RUNNING.set(node);
  }
}
