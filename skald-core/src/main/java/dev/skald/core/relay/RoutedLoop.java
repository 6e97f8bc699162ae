package dev.skald.core.relay;

import dev.skald.api.Http;
import dev.skald.api.Service;
import dev.skald.core.port.Beat;
import dev.skald.core.port.Loop;
import dev.skald.core.port.SideJob;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A loop whose frames go the way that its {@link FramePaths} chooses. */
public record RoutedLoop(Loop loop, FramePaths paths) implements Loop {
  @Override
  public void deliver(int origin, byte[] frame) {
    loop.deliver(origin, frame);
  }

  @Override
  public void send(int node, byte[] frame) {
    paths.send(node, frame, WriteBatcher.Priority.IN_TURN);
  }

  @Override
  public void sendUrgently(int node, byte[] frame) {
    paths.send(node, frame, WriteBatcher.Priority.URGENT);
  }

  @Override
  public long nanos() {
    return loop.nanos();
  }

  @Override
  public long elapsedMillis() {
    return loop.elapsedMillis();
  }

  @Override
  public long wallMillis() {
    return loop.wallMillis();
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }

  @Override
  public long secret() {
    return loop.secret();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    loop.schedule(delayMillis, task);
  }

  @Override
  public void enterUserCode() {
    loop.enterUserCode();
  }

  @Override
  public void exitUserCode() {
    loop.exitUserCode();
  }

  @Override
  public <T extends @Nullable Object> T excused(Supplier<T> work) {
    return loop.excused(work);
  }

  @Override
  public void refund(long nanos) {
    loop.refund(nanos);
  }

  @Override
  public boolean checksReplays() {
    return loop.checksReplays();
  }

  @Override
  public boolean heapWasFull() {
    return loop.heapWasFull();
  }

  @Override
  public long waitedForCoreNanos(long since) {
    return loop.waitedForCoreNanos(since);
  }

  @Override
  public long busyNanos() {
    return loop.busyNanos();
  }

  @Override
  public double coreShortage() {
    return loop.coreShortage();
  }

  @Override
  public Beat beat() {
    return paths.beat();
  }

  @Override
  public void runAside(SideJob job) {
    loop.runAside(job);
  }

  @Override
  public CompletionStage<Http.Response> http(
      Service<?> service, Http.Request request, long timeoutMillis, long sendBy) {
    return loop.http(service, request, timeoutMillis, sendBy);
  }

  @Override
  public <T> Callable<T> namingInCrashes(long work, Callable<T> code) {
    return loop.namingInCrashes(work, code);
  }

  @Override
  public BooleanSupplier watchForExit() {
    return loop.watchForExit();
  }

  @Override
  public <T> Callable<T> inTrace(String trace, Callable<T> work) {
    return loop.inTrace(trace, work);
  }

  @Override
  public <T> CompletionStage<T> blocking(
      Service<?> service, String lane, Callable<T> work, long timeoutMillis) {
    return loop.blocking(service, lane, work, timeoutMillis);
  }
}
