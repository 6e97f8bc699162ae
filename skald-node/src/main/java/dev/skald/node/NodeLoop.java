package dev.skald.node;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Http;
import dev.skald.api.Service;
import dev.skald.core.host.Worker;
import dev.skald.core.port.Loop;
import dev.skald.core.port.SideJob;
import dev.skald.node.loop.CoreWaits;
import dev.skald.node.loop.CpuShare;
import dev.skald.node.loop.LoopThread;
import dev.skald.node.loop.Reactor;
import dev.skald.node.monitor.Tracing;
import dev.skald.node.outbound.Blocking;
import dev.skald.node.outbound.Callers;
import dev.skald.node.peer.LoopTransport;
import dev.skald.node.storage.folder.CrashReport;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The core's view of a real loop. */
final class NodeLoop implements Loop {
  private static final SecureRandom SECRETS = new SecureRandom();
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final RandomGenerator random = new SplittableRandom(SECRETS.nextLong());
  private final CoreWaits coreWaits = new CoreWaits();
  private final CpuShare process = CpuShare.ofProcess();
  private final Reactor reactor;
  private final LoopTransport port;
  private final Callers.Sender caller;
  private @Nullable Worker worker;

  NodeLoop(Reactor reactor, LoopTransport port, Callers.Sender caller) {
    this.reactor = reactor;
    this.port = port;
    this.caller = caller;
  }

  void start(Worker worker) {
    this.worker = worker;
    reactor.start(
        new Reactor.Job() {
          @Override
          public boolean work() {
            return worker.work();
          }

          @Override
          public void sendOutputs() {
            worker.sendOutputs();
          }

          @Override
          public void flush() {
            port.flush();
          }

          @Override
          public Runnable abandonTurn() {
            return worker.abandonTurn();
          }
        });
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public long secret() {
    return SECRETS.nextLong();
  }

  @Override
  public void execute(Runnable task) {
    reactor.execute(task);
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    reactor.after(delayMillis, task);
  }

  @Override
  public void deliver(int origin, byte[] frame) {
    port.deliver(origin, frame);
  }

  @Override
  public void send(int node, byte[] frame) {
    port.send(node, frame);
  }

  @Override
  public void enterUserCode() {
    LoopThread.enterUserCode();
  }

  @Override
  public void exitUserCode() {
    LoopThread.exitUserCode();
  }

  @Override
  public <T extends @Nullable Object> T excused(Supplier<T> work) {
    return LoopThread.excused(work);
  }

  @Override
  public void refund(long nanos) {
    reactor.refund(nanos);
  }

  @Override
  public boolean heapWasFull() {
    return LoopThread.heapWasFull();
  }

  @Override
  public long waitedForCoreNanos(long since) {
    return coreWaits.nanosAsOf(since);
  }

  @Override
  public long busyNanos() {
    return THREADS.getCurrentThreadCpuTime() + coreWaits.nanosAsOf(nanos());
  }

  @Override
  public double coreShortage() {
    return process.shortage();
  }

  /** The JVM optimizes a method after 5,000 to 15,000 calls, and that takes time too. */
  @Override
  public long turnsToWarmUp() {
    return 20_000;
  }

  @Override
  public void runAside(SideJob job) {
    reactor.runAside(job, requireNonNull(worker)::liftQuarantine);
  }

  @Override
  public CompletionStage<Http.Response> http(
      Service<?> service, Http.Request request, long timeoutMillis, long sendBy) {
    return caller.send(service, request, timeoutMillis, sendBy);
  }

  @Override
  public <T> CompletionStage<T> blocking(
      Service<?> service, String lane, Callable<T> work, long timeoutMillis) {
    return Blocking.of(service.name()).run(reactor, lane, work, timeoutMillis);
  }

  @Override
  public <T> Callable<T> inTrace(String trace, Callable<T> work) {
    return Tracing.contextOf(trace).wrap(work);
  }

  @Override
  public <T> Callable<T> namingInCrashes(long work, Callable<T> code) {
    return CrashReport.naming(work, code);
  }

  @Override
  public BooleanSupplier watchForExit() {
    Thread thread = Thread.currentThread();
    return () ->
        Arrays.stream(thread.getStackTrace())
            .anyMatch(
                frame ->
                    frame.getClassName().equals(Runtime.class.getName())
                        && frame.getMethodName().equals("exit"));
  }
}
