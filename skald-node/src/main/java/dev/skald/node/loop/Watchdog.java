package dev.skald.node.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a loop a new thread when the application's code keeps the old one too long.
 *
 * <p>A turn is charged only for time that is its own fault. Each look adds one period at most, so a
 * pause of the whole process costs it little. A thread that could run is charged the processor time
 * that it got, so starvation costs it little too.
 */
public final class Watchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Duration timeout;
  private final Duration period;
  private final Thread thread;

  public Watchdog(List<Reactor> loops, Duration timeout) {
    this.timeout = timeout;
    period = Duration.ofMillis(Math.clamp(timeout.toMillis() / 10, 1, 100));
    List<Watch> watches = loops.stream().map(Watch::new).toList();
    thread = Thread.ofPlatform().name("skald-watchdog").daemon().start(() -> run(watches));
  }

  private void run(List<Watch> watches) {
    try {
      while (true) {
        Thread.sleep(period);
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

  private final class Watch {
    final Reactor loop;
    long turn;
    long charged;
    long cpu;

    Watch(Reactor loop) {
      this.loop = loop;
    }

    void look() {
      LoopThread running = loop.thread();
      long now = running == null ? 0 : running.turn();
      if (running == null || !LoopThread.inUserCode(now)) {
        turn = 0;
      } else if (now != turn) {
        turn = now;
        charged = 0;
        cpu = threads.getThreadCpuTime(running.threadId());
      } else if ((charged += charge(running)) >= timeout.toNanos()) {
        abandon(running);
      }
    }

    private long charge(LoopThread running) {
      long before = cpu;
      cpu = threads.getThreadCpuTime(running.threadId());
      ThreadInfo info = threads.getThreadInfo(running.threadId());
      boolean computing =
          cpu >= 0
              && info != null
              && info.getThreadState() == Thread.State.RUNNABLE
              && !info.isInNative();
      // The floor catches waits that the JVM reports as running, such as a class-loading deadlock.
      long whole = period.toNanos();
      return computing ? Math.clamp(cpu - before, whole / 20, whole) : whole;
    }

    private void abandon(LoopThread running) {
      StackTraceElement[] stack = running.getStackTrace();
      if (loop.replace(running, turn)) {
        LOG.error(
            "The application's code has held loop {} for over {} ms, so its thread is abandoned and"
                + " its work is stalled until an operator retries it. If it is spinning, it uses a"
                + " core until this node restarts. It is at {}",
            loop.index(),
            timeout.toMillis(),
            Arrays.stream(stack).limit(40).map(String::valueOf).collect(Collectors.joining(" < ")));
      }
      turn = 0;
    }
  }
}
