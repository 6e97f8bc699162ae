package dev.skald.core.port;

import dev.skald.api.Http;
import dev.skald.api.Service;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One event loop. Only {@link #execute} may be called from another thread. */
public interface Loop extends Executor {
  /** Monotonic time, from an origin that only the loops of one process share. */
  long nanos();

  /** Monotonic time, from an origin that only the loops of one process share. */
  default long millis() {
    return Math.floorDiv(nanos(), 1_000_000);
  }

  /** As {@link #millis}, but it also counts the idle time that a simulation skips. */
  default long elapsedMillis() {
    return millis();
  }

  /** This machine's idea of epoch milliseconds, which may be wrong and may step. */
  long wallMillis();

  /** Differs between loops and between runs of a process. */
  RandomGenerator random();

  /** A number that nobody can work out from what {@link #random} has given, on a real node. */
  default long secret() {
    return random().nextLong();
  }

  /** Runs {@code task} on this loop, soon but never inside this call, in the order given. */
  @Override
  void execute(Runnable task);

  /** Runs {@code task} on this loop after a delay. */
  void schedule(long delayMillis, Runnable task);

  /**
   * Sends a frame to a node, this one included, where it goes to the worker that {@code
   * Host.workerFor} names. It is never delivered inside this call, and may be lost, late or out of
   * order. The array must not change afterwards.
   */
  void send(int node, byte[] frame);

  /** As {@link #send}, but ahead of frames for other nodes, if those have to take turns. */
  default void sendUrgently(int node, byte[] frame) {
    send(node, frame);
  }

  /**
   * Hands this node a frame that a router has brought from {@code origin}. One that is for this
   * loop may be taken inside this call.
   */
  void deliver(int origin, byte[] frame);

  /** Tells the watchdog that the application's code is about to run. Calls do not nest. */
  void enterUserCode();

  /** Ends {@link #enterUserCode}. It never returns to a thread that the watchdog has abandoned. */
  void exitUserCode();

  /** Does the runtime's own work from inside the application's code, which is not blamed for it. */
  default <T extends @Nullable Object> T excused(Supplier<T> work) {
    return work.get();
  }

  /** Takes that time off what the running turn has used. Any thread may call it. */
  default void refund(long nanos) {}

  /**
   * Whether the application's code that has just run out of memory found the heap already full of
   * what others hold.
   */
  default boolean heapWasFull() {
    return false;
  }

  /**
   * How long this loop's thread has waited for a core, in all, as of {@code since} or later. That
   * is by {@link #nanos}. A fresh reading takes longer than most turns.
   */
  default long waitedForCoreNanos(long since) {
    return 0;
  }

  /** How long this loop has run or waited for a core, in all. Ask it no more than once a tick. */
  default long busyNanos() {
    return 0;
  }

  /** The chance, of late, that a thread of this node finds all its cores busy when it wakes. */
  default double coreShortage() {
    return 0;
  }

  /** Null unless routers may bring this loop's work. */
  default @Nullable Beat beat() {
    return null;
  }

  /** How many turns this process must run before a leader's code has been compiled. */
  default long turnsToWarmUp() {
    return 0;
  }

  /** Starts a job on a thread of its own, which yields to the loops. */
  void runAside(SideJob job);

  /**
   * Sends an HTTP request. The stage completes on this loop, at the time-out at the latest. It
   * fails with {@link NotSentException} only if nothing of the request has left.
   *
   * @param sendBy the last moment, by {@link #millis}, at which it may leave
   */
  CompletionStage<Http.Response> http(
      Service<?> service, Http.Request request, long timeoutMillis, long sendBy);

  /**
   * Runs blocking code off the loop, and interrupts it at the time-out. No one lane, such as an
   * action, can take all of the service's threads.
   */
  <T> CompletionStage<T> blocking(
      Service<?> service, String lane, Callable<T> work, long timeoutMillis);

  /** Gives {@code work} that runs with that {@code TraceContext} as its thread's current span. */
  default <T> Callable<T> inTrace(String trace, Callable<T> work) {
    return work;
  }

  /** Gives blocking {@code code} whose crash the next process finds noted as that work's. */
  default <T> Callable<T> namingInCrashes(long work, Callable<T> code) {
    return code;
  }

  /** Gives what tells any other thread whether this one has called {@code System.exit}. */
  default BooleanSupplier watchForExit() {
    return () -> false;
  }

  /** Whether leaders prove that their records replay to their own state, as simulated ones do. */
  default boolean checksReplays() {
    return false;
  }
}
