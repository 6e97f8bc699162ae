package dev.skald.node.backup;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/** Makes many requests of a store at once, and hands their results over in order. */
final class Requests<T> implements AutoCloseable {
  private final Queue<Future<T>> running = new ArrayDeque<>();
  private final Consumer<T> sink;

  /** {@code sink} runs on the caller's thread. */
  Requests(Consumer<T> sink) {
    this.sink = sink;
  }

  <S> void add(S subject, Attempts.Part<S, T> request) throws IOException {
    finishAllBut(ObjectStore.AT_ONCE - 1);
    FutureTask<T> task = new FutureTask<>(() -> request.make(subject));
    Thread.startVirtualThread(task);
    running.add(task);
  }

  void finish() throws IOException {
    finishAllBut(0);
  }

  void finishAllBut(int some) throws IOException {
    while (running.size() > some) {
      sink.accept(Attempts.resultOf(running.remove()));
    }
  }

  /** Gives up those that a failure has left. */
  @Override
  @SuppressWarnings("Interruption") // Each has a thread of its own.
  public void close() {
    running.forEach(task -> task.cancel(true));
  }
}
