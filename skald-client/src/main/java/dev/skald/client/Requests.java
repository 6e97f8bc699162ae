package dev.skald.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Sends the requests that can be neither batched nor streamed, on a bounded number of connections.
 */
final class Requests {
  private static final int MAX_BRIEF = 128;
  private static final int MAX_HELD = 512;

  private final Transport transport;
  private final Budget budget;
  private final Semaphore held = new Semaphore(MAX_HELD);
  private final Queue<CompletableFuture<Void>> waitingForSlot = new ArrayDeque<>();
  private int brief;

  Requests(Transport transport, Budget budget) {
    this.transport = transport;
    this.budget = budget;
  }

  CompletableFuture<JsonNode> send(HttpCall call) {
    return charged(call, () -> sendBrief(call));
  }

  /** One attempt at a saga's start or status, which the node may hold for whole seconds. */
  CompletableFuture<Answer> attemptHeld(int node, HttpCall call, Duration hold, long deadline) {
    long seconds = hold.toSeconds();
    if (seconds > 0 && held.tryAcquire()) {
      return transport
          .attempt(node, call.withHold(Duration.ofSeconds(seconds)))
          .whenComplete((answer, failure) -> held.release());
    }
    // With every held connection taken, a saga is still started now, and is then polled.
    return takeSlot()
        .thenCompose(
            unused ->
                System.nanoTime() - deadline > 0
                    ? CompletableFuture.completedFuture(Answer.QUEUED_TOO_LONG)
                    : transport.attempt(node, call))
        .whenComplete((answer, failure) -> passSlot());
  }

  private <T> CompletableFuture<T> charged(HttpCall call, Supplier<CompletableFuture<T>> work) {
    budget.take(call.body().length);
    CompletableFuture<T> running = work.get();
    CompletableFuture<Void> freed = new CompletableFuture<>();
    running.whenComplete(
        (value, failure) -> budget.finish(1, call.body().length, () -> freed.complete(null)));
    return freed.thenCompose(unused -> running);
  }

  private CompletableFuture<JsonNode> sendBrief(HttpCall call) {
    long deadline = transport.deadline();
    return takeSlot()
        .thenCompose(unused -> transport.send(call, deadline))
        .whenComplete((body, failure) -> passSlot());
  }

  private synchronized CompletableFuture<Void> takeSlot() {
    if (brief < MAX_BRIEF) {
      brief++;
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> slot = new CompletableFuture<>();
    waitingForSlot.add(slot);
    return slot;
  }

  private synchronized void passSlot() {
    CompletableFuture<Void> next = waitingForSlot.poll();
    if (next == null) {
      brief--;
    } else {
      next.completeAsync(() -> null, transport.executor());
    }
  }
}
