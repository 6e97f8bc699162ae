package dev.skald.node.loop;

import com.sun.jna.LastErrorException;
import com.sun.jna.Platform;
import dev.skald.node.thread.Affinity;
import dev.skald.node.thread.NativeThreads;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a node's cores among its loops while they are busy, so that no two share one. Linux wakes
 * a loop wherever it finds room, and on a nearly full node that is often behind another loop. All
 * other threads may still use any core. See journal/a-core-for-each-loop.md.
 *
 * <p>A loop that is kept from its cores stops being busy, and is then free to move again.
 */
public final class CoreDivision implements Runnable {
  public static final long PERIOD_MILLIS = 250;

  private static final Logger LOG = LoggerFactory.getLogger(CoreDivision.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** The cores are divided once the loops run for this share of their time, on average. */
  private static final double BUSY = 0.5;

  /** They stay so down to this share. */
  private static final double QUIET = 0.4;

  private final List<Reactor> loops;
  private final long[] cpuNanos;
  private long lookedAt = System.nanoTime();
  private boolean possible = Platform.isLinux();

  /** The cores of each thread that has been confined. */
  private Map<Integer, BitSet> confined = Map.of();

  /** The threads that have been seen to inherit no such cores. */
  private Set<Integer> free = Set.of();

  /** Run it every {@link #PERIOD_MILLIS}, on a thread that may use all of the node's cores. */
  public CoreDivision(List<Reactor> loops) {
    this.loops = loops;
    cpuNanos = new long[loops.size()];
  }

  @Override
  public void run() {
    if (possible && loops.size() > 1) {
      follow(busy());
    }
  }

  private double busy() {
    long ran = 0;
    for (int i = 0; i < cpuNanos.length; i++) {
      LoopThread thread = loops.get(i).thread();
      long total = thread == null ? 0 : THREADS.getThreadCpuTime(thread.threadId());
      ran += Math.max(0, total - cpuNanos[i]); // A new thread counts from nothing.
      cpuNanos[i] = total;
    }
    long before = lookedAt;
    lookedAt = System.nanoTime();
    return (double) ran / cpuNanos.length / (lookedAt - before);
  }

  void follow(double busy) {
    if (confined.isEmpty() && busy < BUSY) {
      return;
    }
    try {
      BitSet all = Affinity.of(NativeThreads.current());
      boolean divides = busy >= QUIET && all.cardinality() >= loops.size();
      change(divides ? divide(all) : Map.of(), all);
    } catch (IOException | LastErrorException | LinkageError e) {
      possible = false;
      LOG.info("Busy loops may share a core, which slows requests: {}", e.toString());
    }
  }

  /** Deals out all the cores, so that loops have room to move on a machine that is shared. */
  private Map<Integer, BitSet> divide(BitSet all) {
    int[] cores = all.stream().toArray();
    Map<Integer, BitSet> parts = new HashMap<>();
    for (int i = 0; i < cores.length; i++) {
      LoopThread thread = loops.get(i % loops.size()).thread();
      if (thread != null && thread.kernelId != 0) {
        parts.computeIfAbsent(thread.kernelId, id -> new BitSet()).set(cores[i]);
      }
    }
    return parts;
  }

  /** It also frees the threads that loops have started meanwhile, and those that they have lost. */
  private void change(Map<Integer, BitSet> parts, BitSet all) throws IOException {
    Set<Integer> others = new HashSet<>(NativeThreads.all());
    others.removeAll(parts.keySet());
    for (Map.Entry<Integer, BitSet> part : parts.entrySet()) {
      if (!part.getValue().equals(Affinity.of(part.getKey()))) {
        Affinity.set(part.getKey(), part.getValue());
      }
    }
    // A thread that is freed here may have started another since the list was made.
    boolean anyFreed = false;
    for (int thread : others) {
      if (!free.contains(thread) && confined.containsValue(Affinity.of(thread))) {
        Affinity.set(thread, all);
        anyFreed = true;
      }
    }
    free = others;
    confined = parts.isEmpty() && anyFreed ? confined : parts;
  }
}
