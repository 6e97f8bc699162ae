package dev.skald.core.call;

import dev.skald.core.call.outgoing.Fate;
import dev.skald.core.call.outgoing.Requests;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A stage that an attempt gives its action, or one that the action has derived from that. It notes
 * when the action stops waiting for it, as by {@code orTimeout}, {@code cancel} or a timed {@code
 * get}, and does so before the action's next code runs. A later {@code get} or {@code join} that
 * has the outcome takes a timed one back.
 */
final class WatchedStage<T> extends CompletableFuture<T> {
  private final Requests requests;

  /** That of the request or work from which it stems, or null for a look-up. */
  private final @Nullable Fate fate;

  private final boolean derived;
  private volatile boolean timedOut;

  WatchedStage(Requests requests, @Nullable Fate fate) {
    this(requests, fate, false);
  }

  private WatchedStage(Requests requests, @Nullable Fate fate, boolean derived) {
    this.requests = requests;
    this.fate = fate;
    this.derived = derived;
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
    return new WatchedStage<>(requests, fate, true);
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

  private void noteRead() {
    if (timedOut && isDone()) {
      requests.stageRead(this);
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
