package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.core.call.outgoing.Fate;
import dev.skald.core.call.outgoing.Requests;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A stage that an attempt gives its action, or one that the action has derived from that. It notes
 * when the action stops waiting for it, as by {@code orTimeout}, {@code cancel} or a timed {@code
 * get}, and does so before the action's next code runs. A timed one is taken back once the action
 * has read the outcome, or has returned the stage, even from a {@code thenCompose}. A mere callback
 * on the stage is not enough, since it may only log what the action has gone on without.
 */
final class WatchedStage<T> extends CompletableFuture<T> {
  private final Requests requests;

  /** That of the request or work from which it stems, or null for a look-up. */
  private final @Nullable Fate fate;

  private final boolean derived;
  private volatile boolean timedOut;

  /** A stage that had timed out and then ended before this one was derived from it, or null. */
  private final @Nullable WatchedStage<?> lateSource;

  WatchedStage(Requests requests, @Nullable Fate fate) {
    this(requests, fate, false, null);
  }

  private WatchedStage(
      Requests requests,
      @Nullable Fate fate,
      boolean derived,
      @Nullable WatchedStage<?> lateSource) {
    this.requests = requests;
    this.fate = fate;
    this.derived = derived;
    this.lateSource = lateSource;
  }

  /** Returns false if this is not the very stage that the attempt gave. */
  boolean declareHarmless() {
    if (!derived && fate != null) {
      fate.declareHarmless();
    }
    return !derived;
  }

  /** Gives the action the true outcome. */
  boolean deliver(@Nullable T result, @Nullable Throwable failure) {
    return failure == null ? super.complete(result) : super.completeExceptionally(failure);
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new WatchedStage<>(requests, fate, true, isLate() && isDone() ? this : null);
  }

  /** The action goes on with the outcome of the stage that {@code next} returns. */
  @Override
  public <U> CompletableFuture<U> thenCompose(
      Function<? super T, ? extends CompletionStage<U>> next) {
    requireNonNull(next);
    return super.thenCompose(value -> reading(next.apply(value)));
  }

  private static <U> CompletionStage<U> reading(CompletionStage<U> stage) {
    return stage instanceof WatchedStage<U> watched && watched.isLate()
        ? watched.whenComplete((result, failure) -> watched.noteRead())
        : stage;
  }

  @Override
  public boolean complete(@Nullable T value) {
    abandonUnlessDone();
    return super.complete(value);
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    abandonUnlessDone();
    return super.completeExceptionally(failure);
  }

  @Override
  public boolean cancel(boolean interrupt) {
    abandonUnlessDone();
    return super.cancel(interrupt);
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      T result = super.get(timeout, unit);
      noteRead();
      return result;
    } catch (TimeoutException late) {
      timedOut = true;
      requests.abandonUntilRead(this, fate, derived);
      throw late;
    } catch (ExecutionException failed) {
      noteRead();
      throw failed;
    }
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return super.get();
    } finally {
      noteRead();
    }
  }

  @Override
  public T join() {
    try {
      return super.join();
    } finally {
      noteRead();
    }
  }

  @Override
  public T getNow(T otherwise) {
    return isDone() ? join() : otherwise;
  }

  @Override
  public T resultNow() {
    T result = super.resultNow();
    noteRead();
    return result;
  }

  @Override
  public Throwable exceptionNow() {
    Throwable failure = super.exceptionNow();
    noteRead();
    return failure;
  }

  private boolean isLate() {
    return timedOut || lateSource != null;
  }

  /** The action has its outcome, if there is one yet. */
  void noteRead() {
    if (isLate() && isDone()) {
      for (WatchedStage<?> stage = this; stage != null; stage = stage.lateSource) {
        requests.stageRead(stage);
      }
    }
  }

  private void abandonUnlessDone() {
    if (isDone()) {
      return;
    }
    if (fate != null) {
      fate.abandon(); // Its answer may be on the way to this stage.
    }
    if (derived) {
      requests.abandonOpen();
    }
  }
}
