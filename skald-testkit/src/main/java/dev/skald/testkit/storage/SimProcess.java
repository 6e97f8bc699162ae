package dev.skald.testkit.storage;

import dev.skald.core.log.LogThreads;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/** The disk work of one run of a process, on virtual time. It all stops when the process ends. */
final class SimProcess implements LogThreads {
  private final SimStorage.Scheduler scheduler;
  private final RandomGenerator random;
  private final IntSupplier slowdown;
  private boolean ended;

  /** How many checkpoints, and how many steps of snapshots, are under way. */
  int checkpoints;

  int snapshotSteps;

  /** How many tasks began while the disk was slow, and have yet to end. */
  int slowed;

  /** Whether one task in 64 takes twenty times as long. */
  boolean stalls = true;

  SimProcess(SimStorage.Scheduler scheduler, RandomGenerator random, IntSupplier slowdown) {
    this.scheduler = scheduler;
    this.random = random;
    this.slowdown = slowdown;
  }

  @Override
  public void write(Runnable task) {
    after(300, task);
  }

  @Override
  public void background(Runnable task) {
    after(1000, task);
  }

  @Override
  public void later(long delayMillis, Runnable task) {
    schedule(delayMillis * 1000, task);
  }

  /** Runs a task after about this long, and now and then after far longer. */
  void after(int typicalMicros, Runnable task) {
    long micros = 1L + random.nextInt(2 * typicalMicros);
    int factor = slowdown.getAsInt();
    int slow = factor > 1 ? 1 : 0;
    slowed += slow;
    schedule(
        micros * (random.nextInt(64) == 0 && stalls ? 20 : 1) * factor,
        () -> {
          slowed -= slow;
          task.run();
        });
  }

  void end() {
    ended = true;
  }

  private void schedule(long delayMicros, Runnable task) {
    scheduler.schedule(
        delayMicros,
        () -> {
          if (!ended) {
            task.run();
          }
        });
  }
}
