package dev.skald.core.call;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A stage that an attempt gives its action, or that the action derives from one. Only the methods
 * here keep its {@link StageOrigin}. Any other, such as {@code applyToEither}, begins a new one.
 */
final class ActionStage<T> extends CompletableFuture<T> {
  /** Whether it is the very stage of a look-up. */
  final boolean isLookUp;

  private volatile StageOrigin origin;

  ActionStage(StageOrigin origin, boolean isLookUp) {
    this.isLookUp = isLookUp;
    this.origin = origin;
  }

  StageOrigin origin() {
    return origin;
  }

  /** Ends the stage with its own outcome, which keeps its lineage. */
  boolean deliver(@Nullable T result, @Nullable Throwable thrown) {
    boolean ended = thrown == null ? super.complete(result) : super.completeExceptionally(thrown);
    origin.delivered();
    return ended;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ActionStage<>(origin.unrelated(), false);
  }

  private <U> CompletableFuture<U> derive(Function<StageOrigin, CompletableFuture<U>> method) {
    StageOrigin next = origin.derived();
    CompletableFuture<U> stage = method.apply(next);
    ((ActionStage<U>) stage).origin = next;
    return stage;
  }

  @Override
  public <U> CompletableFuture<U> thenCompose(
      Function<? super T, ? extends CompletionStage<U>> fn) {
    return derive(
        next -> {
          next.awaitUnknown();
          return super.thenCompose(value -> next.await(next.run(() -> fn.apply(value))));
        });
  }

  @Override
  public CompletableFuture<T> exceptionallyCompose(
      Function<Throwable, ? extends CompletionStage<T>> fn) {
    return derive(
        next -> super.exceptionallyCompose(thrown -> next.await(next.run(() -> fn.apply(thrown)))));
  }

  @Override
  public <U> CompletableFuture<U> thenApply(Function<? super T, ? extends U> fn) {
    return derive(next -> super.thenApply(value -> next.run(() -> fn.apply(value))));
  }

  @Override
  public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> fn) {
    return derive(next -> super.handle((value, thrown) -> next.run(() -> fn.apply(value, thrown))));
  }

  @Override
  public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> fn) {
    return derive(next -> super.exceptionally(thrown -> next.run(() -> fn.apply(thrown))));
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombine(
      CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> fn) {
    return derive(
        next ->
            super.thenCombine(next.await(other), (one, two) -> next.run(() -> fn.apply(one, two))));
  }

  @Override
  public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
    return derive(next -> super.whenComplete(action));
  }

  @Override
  public CompletableFuture<Void> thenAccept(Consumer<? super T> action) {
    return derive(next -> super.thenAccept(action));
  }

  @Override
  public CompletableFuture<Void> thenRun(Runnable action) {
    return derive(next -> super.thenRun(action));
  }

  @Override
  public CompletableFuture<T> copy() {
    return derive(next -> super.copy());
  }

  /** This comes first, since another thread may run the dependents as soon as the stage ends. */
  private void endByHand() {
    if (!isDone()) {
      origin.cut();
    }
  }

  @Override
  public boolean complete(T value) {
    endByHand();
    return super.complete(value);
  }

  @Override
  public boolean completeExceptionally(Throwable thrown) {
    endByHand();
    return super.completeExceptionally(thrown);
  }

  @Override
  public boolean cancel(boolean mayInterrupt) {
    endByHand();
    return super.cancel(mayInterrupt);
  }

  @Override
  public CompletableFuture<T> completeAsync(Supplier<? extends T> value, Executor executor) {
    return super.completeAsync(
        value,
        task ->
            executor.execute(
                () -> {
                  endByHand();
                  task.run();
                }));
  }

  @Override
  public void obtrudeValue(T value) {
    origin.cut();
    super.obtrudeValue(value);
  }

  @Override
  public void obtrudeException(Throwable thrown) {
    origin.cut();
    super.obtrudeException(thrown);
  }
}
