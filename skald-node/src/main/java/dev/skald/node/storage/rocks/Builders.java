package dev.skald.node.storage.rocks;

import dev.skald.core.state.Knob;

/** Shares a node's cores between its loops and the threads that build checkpoints. */
public final class Builders {
  private static final long SHORTEST_STRETCH_NANOS = 100_000;
  private final int cores = Runtime.getRuntime().availableProcessors();
  private volatile int pending;
  private int building;

  public synchronized void enter() {
    pending++;
    while (building >= (Knob.on('c') ? 99 : Knob.on('b') ? cores : Math.max(1, cores / 2))) {
      try { wait(50); } catch (InterruptedException e) { throw new IllegalStateException(e); }
    }
    building++;
  }

  public synchronized void leave() {
    pending--;
    building--;
    notify();
  }

  long stretchNanos() {
    if (Knob.on('c')) return SHORTEST_STRETCH_NANOS * Math.max(1, pending);
    if (Knob.on('b')) return SHORTEST_STRETCH_NANOS << Math.clamp((pending - 1) * 4L / cores, 0, 8);
    return SHORTEST_STRETCH_NANOS << (2 * Math.clamp(pending - building, 0, 4));
  }
}
