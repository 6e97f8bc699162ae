package dev.skald.core.rehearsal;

import dev.skald.api.Http;
import dev.skald.api.Service;
import dev.skald.core.port.Loop;
import dev.skald.core.port.SideJob;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A loop from which nothing gets out, and on which each round takes a millisecond. */
final class ClosedLoop implements Loop {
  private final RandomGenerator random = new SplittableRandom(0);
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final Consumer<byte[]> receiver;
  private long nanos;

  ClosedLoop(Consumer<byte[]> receiver) {
    this.receiver = receiver;
  }

  void round() {
    nanos += 1_000_000;
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return millis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  /** Nothing here is late, so no time-out is needed. */
  @Override
  public void schedule(long delayMillis, Runnable task) {}

  @Override
  public void send(int node, byte[] frame) {
    tasks.add(() -> receiver.accept(frame));
  }

  @Override
  public void enterUserCode() {}

  @Override
  public void exitUserCode() {}

  @Override
  public void runAside(SideJob job) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletionStage<Http.Response> http(
      Service<?> service, Http.Request request, long timeoutMillis, long sendBy) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> CompletionStage<T> blocking(Service<?> service, Callable<T> work, long timeoutMillis) {
    throw new UnsupportedOperationException();
  }
}
