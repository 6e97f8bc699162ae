package dev.skald.node.loop;

import com.sun.jna.Function;
import com.sun.jna.Platform;
import dev.skald.core.port.SideJob;
import dev.skald.model.catalog.Address;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs one {@link SideJob} beside a loop, until it returns or the {@link Watchdog} abandons it. */
final class SideThread implements SideJob.LoopAccess {
  /** Linux's nice value. Slow code then gets about a tenth of a core that a loop also wants. */
  private static final int NICENESS = 10;

  final LoopThread thread;
  private final Reactor loop;
  private final SideJob job;
  private final Consumer<Address> returnedLate;
  private final CoreWaits coreWaits = new CoreWaits();
  private long waitedNanos;

  SideThread(Reactor loop, SideJob job, Consumer<Address> returnedLate) {
    this.loop = loop;
    this.job = job;
    this.returnedLate = returnedLate;
    thread = new LoopThread(loop, this::run, "skald-slow-" + loop.index());
  }

  private void run() {
    lowerPriority();
    long began = ownNanos();
    LoopThread.enterUserCode();
    job.run(this);
    long nanos = ownNanos() - began - waitedNanos;
    if (thread.leaveUserCode()) {
      loop.executeFromOutside(() -> job.ended(nanos));
    }
  }

  /**
   * A clock that stands still while this thread waits for a core. At its low priority, quick code
   * would otherwise seem slow on a busy machine, and so never return to the loop.
   */
  private long ownNanos() {
    long waitedForCore = coreWaits.nanos();
    return System.nanoTime() - waitedForCore;
  }

  private static void lowerPriority() {
    try {
      if (Platform.isLinux()) { // Elsewhere it would apply to the whole process.
        Function.getFunction(Platform.C_LIBRARY_NAME, "setpriority")
            .invokeInt(new Object[] {0, 0, NICENESS});
      }
    } catch (LinkageError e) {
      LoggerFactory.getLogger(SideThread.class).debug("Slow code keeps its priority", e);
    }
  }

  @Override
  public <T extends @Nullable Object> T call(Supplier<T> use) {
    long began = ownNanos();
    try {
      return CompletableFuture.supplyAsync(() -> attempt(use), loop::executeFromOutside)
          .join()
          .get();
    } finally {
      waitedNanos += ownNanos() - began;
    }
  }

  /** Gives what returns or throws the same as {@code use} did, on whichever thread asks. */
  private static <T extends @Nullable Object> Supplier<T> attempt(Supplier<T> use) {
    try {
      T value = use.get();
      return () -> value;
    } catch (RuntimeException failure) {
      return () -> {
        throw failure;
      };
    }
  }

  /** Fails if the job has just ended. */
  boolean abandon(long turn) {
    if (!thread.abandon(turn)) {
      return false;
    }
    loop.countAbandoned(thread);
    loop.executeFromOutside(
        () -> {
          Address object = job.abandoned();
          thread.onLateReturn = () -> returnedLate.accept(object);
        });
    return true;
  }
}
