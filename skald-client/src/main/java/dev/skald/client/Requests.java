package dev.skald.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** Sends the requests that can't be batched, on a bounded number of connections. */
final class Requests {
  private static final int MAX_BRIEF = 128;
  private static final int MAX_HELD = 512;
  private static final long LONGEST_HOLD_SECONDS = 10;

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

  /** Sends {@code first}, then {@code again} until the saga has ended or {@code wait} is over. */
  CompletableFuture<SagaStatus> await(HttpCall first, HttpCall again, Duration wait) {
    if (wait.isNegative() || wait.toDays() > 36_500) {
      throw new IllegalArgumentException("A wait must be from 0 to 100 years, not " + wait);
    }
    long until = System.nanoTime() + wait.toNanos();
    CompletableFuture<SagaStatus> result = new CompletableFuture<>();
    return charged(
        first,
        () -> {
          poll(first, again, until, 0, result);
          return result;
        });
  }

  private void poll(
      HttpCall call, HttpCall again, long until, int polls, CompletableFuture<SagaStatus> result) {
    long seconds =
        Math.min(LONGEST_HOLD_SECONDS, Duration.ofNanos(until - System.nanoTime()).toSeconds());
    // With every held connection taken, a saga is still started now, and is then polled.
    CompletableFuture<JsonNode> answer =
        seconds > 0 && held.tryAcquire()
            ? transport
                .send(call.withHold(Duration.ofSeconds(seconds)))
                .whenComplete((body, failure) -> held.release())
            : sendBrief(call);
    answer
        .thenApply(SagaStatus::read)
        .whenComplete(
            (status, failure) -> {
              long left = until - System.nanoTime();
              if (failure != null) {
                result.completeExceptionally(polls == 0 ? failure : leftRunning(failure));
              } else if (status.ended() || left <= 0 || budget.closed()) {
                result.complete(status);
              } else {
                transport
                    .sleep(Math.min(left, Backoff.nanos(polls, Duration.ZERO)))
                    .thenRun(() -> poll(again, again, until, polls + 1, result));
              }
            });
  }

  /** A failed poll is a failed read, but the caller must not take it to mean that nothing began. */
  private static Throwable leftRunning(Throwable failure) {
    return failure.getCause() instanceof SkaldException e
        ? new SkaldException("The saga has started. " + e.getMessage(), e.status(), true, "")
        : failure;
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
