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
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a node's cores among its loops while they are busy, so that no two share one. Linux wakes
 * a loop wherever it finds room, and on a nearly full node that is often behind another loop. The
 * log's writer, which wakes a thousand times a second, joins the loops without shards if there are
 * any. See journal/a-core-for-each-loop.md.
 *
 * <p>While some loops lead far more than others, stores and the optimising compiler keep to the
 * cores of the {@link LightLoops}. While a cold node meets a rush of clients, that compiler keeps
 * to the last quarter of the cores: see journal/a-cold-rush.md. All other threads may use any core.
 *
 * <p>Loops that are kept from their cores stop being busy, and are then freed.
 */
public final class CoreDivision implements Runnable {
  public static final long PERIOD_MILLIS = 100;

  /** The cores stay divided for so many periods of a lull, since bursts find no time to do it. */
  static final int LULL_PERIODS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(CoreDivision.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Loops are busy if they run for this share of their time, on average. */
  private static final double BUSY = 0.5;

  /** As much of the thread's name as the kernel keeps. */
  private static final String LOG_WRITER = "skald-log-write";

  private static final String C2 = "C2 Compiler";

  /** How the names begin of the threads that run for long, and that no request waits for. */
  private static final List<String> BACKGROUND =
      List.of("skald-store", "skald-merge", "rocksdb:", C2, "skald-heap-touc");

  private final List<Reactor> loops;
  private final LightLoops lightLoops;
  private final BooleanSupplier coldRush;
  private final Map<Integer, String> names = new HashMap<>();
  private final int shardLoops;
  private final long[] cpuNanos;
  private long lookedAt = System.nanoTime();
  private int periodsLeft;
  private boolean possible = Platform.isLinux();

  /** Each set of cores to which a thread has been confined, and which others may inherit. */
  private final Set<BitSet> confinements = new HashSet<>();

  /** The threads that have been seen to inherit no such cores. */
  private Set<Integer> free = Set.of();

  /**
   * Run it every {@link #PERIOD_MILLIS}, on a thread that may use all of the node's cores.
   *
   * @param shardLoops how many of the first {@code loops} hold shards
   */
  public CoreDivision(
      List<Reactor> loops, int shardLoops, LightLoops lightLoops, BooleanSupplier coldRush) {
    this.coldRush = coldRush;
    this.loops = loops;
    this.lightLoops = lightLoops;
    this.shardLoops = shardLoops;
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
    periodsLeft = busy >= BUSY ? LULL_PERIODS : Math.max(0, periodsLeft - 1);
    BitSet light = lightLoops.look();
    boolean rush = coldRush.getAsBoolean();
    if (periodsLeft == 0 && !rush && confinements.isEmpty()) {
      return;
    }
    try {
      BitSet all = Affinity.of(NativeThreads.current());
      Set<Integer> threads = new HashSet<>(NativeThreads.all());
      boolean divides = periodsLeft > 0 && all.cardinality() >= loops.size();
      names.keySet().retainAll(threads);
      Map<Integer, BitSet> parts = divides ? divide(all, light, threads) : new HashMap<>();
      if (rush) {
        threads.stream()
            .filter(thread -> nameOf(thread).startsWith(C2))
            .forEach(thread -> parts.put(thread, lastQuarterOf(all)));
      }
      change(parts, all, threads);
    } catch (IOException | LastErrorException | LinkageError e) {
      possible = false;
      LOG.info("Busy loops may share a core, which slows requests: {}", e.toString());
    }
  }

  /** Deals out all the cores, so that loops have room to move on a machine that is shared. */
  private Map<Integer, BitSet> divide(BitSet all, BitSet light, Set<Integer> threads) {
    int[] cores = all.stream().toArray();
    Map<Integer, BitSet> parts = new HashMap<>();
    BitSet withoutShards = new BitSet();
    BitSet ofLightLoops = new BitSet();
    for (int i = 0; i < cores.length; i++) {
      LoopThread thread = loops.get(i % loops.size()).thread();
      if (thread != null && thread.kernelId != 0) {
        parts.computeIfAbsent(thread.kernelId, id -> new BitSet()).set(cores[i]);
      }
      withoutShards.set(cores[i], i % loops.size() >= shardLoops);
      ofLightLoops.set(cores[i], light.get(i % loops.size()));
    }
    for (int thread : threads) {
      String name = nameOf(thread);
      if (!withoutShards.isEmpty() && name.startsWith(LOG_WRITER)) {
        parts.put(thread, withoutShards);
      } else if (!ofLightLoops.isEmpty() && BACKGROUND.stream().anyMatch(name::startsWith)) {
        parts.put(thread, ofLightLoops);
      }
    }
    return parts;
  }

  private String nameOf(int thread) {
    return names.computeIfAbsent(thread, NativeThreads::nameOf);
  }

  private static BitSet lastQuarterOf(BitSet cores) {
    BitSet last = new BitSet();
    cores.stream().skip(cores.cardinality() * 3L / 4).forEach(last::set);
    return last;
  }

  /** It also frees the threads that loops have started meanwhile, and those that they have lost. */
  private void change(Map<Integer, BitSet> parts, BitSet all, Set<Integer> threads) {
    parts.forEach(
        (thread, cores) -> {
          if (!cores.equals(Affinity.of(thread))) {
            Affinity.set(thread, cores);
          }
        });
    confinements.addAll(parts.values());
    threads.removeAll(parts.keySet());
    // A thread that is freed here may have started another since the list was made.
    boolean anyFreed = false;
    for (int thread : threads) {
      if (!free.contains(thread) && confinements.contains(Affinity.of(thread))) {
        Affinity.set(thread, all);
        anyFreed = true;
      }
    }
    free = parts.isEmpty() ? Set.of() : threads;
    if (parts.isEmpty() && !anyFreed) {
      confinements.clear();
    }
  }
}
