package dev.skald.node.loop;

import com.sun.management.ThreadMXBean;
import dev.skald.core.state.CommittedState;
import dev.skald.node.thread.Initializers;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a loop a new thread when the application's code keeps the old one too long, or allocates so
 * much that the heap is in danger. That lets the quarantine commit before another replica takes
 * over and runs the same code. An abandoned thread that allocates so much is then stopped.
 *
 * <p>A turn is charged only for time that is its own fault. Each charge is one period at most, so a
 * pause of the whole process costs it little. A thread that could run, or that waits for the store
 * or for a class, is charged the processor time that it got, so starvation and a slow disk cost it
 * little too. What the runtime allocates to read the shard is not charged, and neither is a period
 * that one read fills. Short reads may be endless, so they are charged unless the runtime refunds
 * them.
 */
public final class Watchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);

  /** An abandoned turn that ends within this many more time-outs was slow, and not stuck. */
  private static final int GRACE_TIMEOUTS = 3;

  /** Code runs this many times slower the first time, while its classes are being loaded. */
  private static final int COLD_FACTOR = 4;

  /** The classes loaded in one period that show such a first time. */
  private static final int COLD_CLASSES = 8;

  /** Memory is looked at this many times in a period: the smaller the heap, the sooner it fills. */
  private static final long GLANCES =
      Math.clamp((8L << 30) / Runtime.getRuntime().maxMemory(), 5, 25);

  /** A node with more abandoned threads than this halts, since only a restart can end them. */
  private static final int MAX_STRAGGLERS = 256;

  /** A loop whose thread has waited this long for the disk gets another. */
  private static final long LONGEST_LOAN_NANOS = 20_000_000;

  /** How far down a stack to look for what a thread is waiting on. */
  private static final int FRAMES = 48;

  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final ClassLoadingMXBean classes = ManagementFactory.getClassLoadingMXBean();

  private final List<Straggler> stragglers = new ArrayList<>();
  private final Duration timeout;
  private final Duration period;
  private final Thread thread;
  private final CompletableFuture<ThreadStopper> stopper =
      CompletableFuture.supplyAsync(ThreadStopper::new, OffLoop.THREADS);

  public Watchdog(List<Reactor> loops, Duration timeout) {
    this.timeout = timeout;
    period = Duration.ofMillis(Math.clamp(timeout.toMillis() / 10, 1, 100));
    List<Watch> watches =
        loops.stream()
            .map(loop -> new Watch(loop, null))
            .collect(Collectors.toCollection(ArrayList::new));
    // Without it, one handler that never returns would hold its loop for good. So its failure is
    // fatal.
    Runnable watching = () -> loops.getFirst().guarded(() -> run(loops, watches));
    thread = Thread.ofPlatform().name("skald-watchdog").daemon().start(watching);
  }

  private void run(List<Reactor> loops, List<Watch> watches) {
    try {
      while (true) {
        Thread.sleep(period.dividedBy(GLANCES));
        stragglers.removeIf(Straggler::settle);
        for (Reactor loop : loops) {
          for (SideThread side; (side = loop.unwatched.poll()) != null; ) {
            watches.add(new Watch(loop, side));
          }
        }
        watches.removeIf(watch -> watch.side != null && !watch.side.thread.isAlive());
        watches.forEach(watch -> watch.loop.guarded(watch::look));
      }
    } catch (InterruptedException closed) {
      LOG.debug("The watchdog has stopped");
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static boolean isGreedy(LoopThread running, long allocatedBefore) {
    return running.ownBytes() - allocatedBefore > LoopThread.MOST_BYTES_A_TURN;
  }

  private static boolean isHeapShort() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory() > runtime.maxMemory() / 4 * 3;
  }

  /**
   * Gives the thread now the error that a full heap would soon give to any thread. That is no less
   * safe, since it could have come at any of this one's allocations.
   */
  private void stop(LoopThread greedy) {
    try {
      stopper
          .join()
          .stop(greedy, new OutOfMemoryError("The turn has allocated a quarter of the heap"));
    } catch (RuntimeException e) {
      LOG.error("{} can't be stopped, and may fill the heap: {}", greedy.getName(), e.toString());
    }
  }

  /** An abandoned thread, until it has returned. */
  private final class Straggler {
    final LoopThread abandoned;
    final long patientUntil = System.nanoTime() + Initializers.PATIENCE.toNanos();
    long allocated;
    long glancesLeft = GRACE_TIMEOUTS * GLANCES * timeout.dividedBy(period);

    Straggler(LoopThread abandoned, long allocated) {
      this.abandoned = abandoned;
      this.allocated = allocated;
    }

    /** Its successor needs only a moment, and even logging first could lose the race. */
    void stopPromptlyIfGreedy() {
      long end = System.nanoTime() + period.toNanos();
      while (abandoned.onLateReturn == null && System.nanoTime() - end < 0) {
        LockSupport.parkNanos(100_000);
      }
      stopIfGreedy();
    }

    /** Until it has a successor, it may be reading a shard, which an error could leave broken. */
    private void stopIfGreedy() {
      if (abandoned.onLateReturn != null && isGreedy(abandoned, allocated)) {
        if (!isHeapShort() && isInitializing()) {
          allocated = abandoned.ownBytes() - LoopThread.MOST_BYTES_A_TURN * 7 / 8;
          return;
        }
        glancesLeft = -1;
        allocated = abandoned.ownBytes(); // It may catch the error.
        if (!abandoned.returned) {
          stop(abandoned);
        }
      }
    }

    private boolean isInitializing() {
      return System.nanoTime() - patientUntil < 0 && Initializers.runIn(abandoned);
    }

    /** Returns whether the code has returned, so that the thread needs no more watching. */
    boolean settle() {
      Runnable onLateReturn = abandoned.onLateReturn;
      boolean over = onLateReturn != null && abandoned.returned;
      stopIfGreedy();
      if (glancesLeft == 0 && isInitializing()) {
        glancesLeft = GLANCES * timeout.dividedBy(period);
      } else if (glancesLeft-- == 0) {
        abandoned.interrupt();
      } else if (onLateReturn != null && over && glancesLeft >= 0) {
        abandoned.reactor.execute(onLateReturn);
      }
      return over;
    }
  }

  /** Watches a side thread if it is given one, and otherwise the loop. */
  private final class Watch {
    final Reactor loop;
    final @Nullable SideThread side;
    long turn;
    long chargeAt;
    long charged;
    long cpu;
    long loaded;
    long allocated;
    long excuse;
    long refunded;

    Watch(Reactor loop, @Nullable SideThread side) {
      this.side = side;
      this.loop = loop;
    }

    void look() {
      LoopThread running = side == null ? loop.thread() : side.thread;
      ThreadLoan loan = running == null ? null : running.loan;
      if (loan != null && System.nanoTime() - loan.beganAt > LONGEST_LOAN_NANOS) {
        loop.callOff(loan);
      }
      long now = running == null ? 0 : running.turn();
      if (running == null || now < 0 || !LoopThread.inUserCode(now)) {
        turn = 0;
      } else if (now != turn) {
        turn = now;
        chargeAt = System.nanoTime() + period.toNanos();
        charged = 0;
        refunded = running.refundedNanos.get();
        cpu = threads.getThreadCpuTime(running.threadId());
        loaded = classes.getTotalLoadedClassCount();
        allocated = running.ownBytes();
      } else if (isGreedy(running, allocated)) {
        abandon(
            running,
            "has allocated over " + (LoopThread.MOST_BYTES_A_TURN >> 20) + " MiB in one turn");
      } else if (periodEnded() && (charged += charge(running)) >= timeout.toNanos()) {
        abandon(running, "has run for over " + timeout.toMillis() + " ms");
      }
    }

    /**
     * Goes by the clock, since a busy machine stretches each glance, and the loop's shards would
     * elect other leaders meanwhile. Periods that a pause has swallowed are not made up.
     */
    private boolean periodEnded() {
      long late = System.nanoTime() - chargeAt;
      if (late >= 0) {
        chargeAt += period.toNanos() * (1 + late / period.toNanos());
      }
      return late >= 0;
    }

    private long charge(LoopThread running) {
      long before = cpu;
      cpu = threads.getThreadCpuTime(running.threadId());
      long refundedBefore = refunded;
      refunded = running.refundedNanos.get();
      long excuseBefore = excuse;
      excuse = running.excuse();
      if (excuse != 0 && excuse == excuseBefore) {
        return 0;
      }
      long whole = period.toNanos();
      ThreadInfo info = threads.getThreadInfo(running.threadId(), FRAMES);
      if (info != null && isIn(info, Runtime.class, "exit")) {
        return timeout.toNanos(); // It never returns, and the node has only moments left.
      }
      long least = cpu < 0 ? whole : leastCharge(info);
      long time = Math.max(0, Math.clamp(cpu - before, least, whole) - (refunded - refundedBefore));
      long loadedBefore = loaded;
      loaded = classes.getTotalLoadedClassCount();
      return loaded - loadedBefore >= COLD_CLASSES ? time / COLD_FACTOR : time;
    }

    /** What a period costs a thread that got no processor time in it. */
    private long leastCharge(@Nullable ThreadInfo info) {
      if (info == null) {
        return 0;
      }
      if (isIn(info, CommittedState.class) || isIn(info, SideThread.class, "call")) {
        // Its successor would wait for the same read, so abandoning it could gain nothing.
        return 0;
      }
      boolean computing = info.getThreadState() == Thread.State.RUNNABLE && !info.isInNative();
      // This is not nothing, because a deadlock among classes looks just the same.
      return period.toNanos() / (computing || isIn(info, ClassLoader.class) ? 20 : 1);
    }

    private static boolean isIn(ThreadInfo info, Class<?> code) {
      return Arrays.stream(info.getStackTrace())
          .anyMatch(frame -> frame.getClassName().equals(code.getName()));
    }

    private static boolean isIn(ThreadInfo info, Class<?> code, String method) {
      return Arrays.stream(info.getStackTrace())
          .anyMatch(
              frame ->
                  frame.getClassName().equals(code.getName())
                      && frame.getMethodName().equals(method));
    }

    private void abandon(LoopThread running, String offence) {
      StackTraceElement[] stack = running.getStackTrace();
      if (side == null ? loop.replace(running, turn) : side.abandon(turn)) {
        Straggler straggler = new Straggler(running, allocated);
        stragglers.add(straggler);
        straggler.stopPromptlyIfGreedy();
        LOG.error(
            "The application's code on loop {} {}, so its thread is abandoned and its work is"
                + " stalled. If it is spinning, it uses a core until this node restarts. It is at {}",
            loop.index(),
            offence,
            Arrays.stream(stack).limit(40).map(String::valueOf).collect(Collectors.joining(" < ")));
        if (stragglers.size() > MAX_STRAGGLERS) {
          throw new IllegalStateException(
              "The application's code has kept over " + MAX_STRAGGLERS + " threads for ever");
        }
      }
      turn = 0;
    }
  }
}
