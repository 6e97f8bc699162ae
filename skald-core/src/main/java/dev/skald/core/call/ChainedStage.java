package dev.skald.core.call;

import dev.skald.core.call.SavedRequest.Position;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A stage that an attempt gives its action. It notes what is chained to it, so that the stage which
 * the action returns shows whether the action would end with a request's answer, even if that never
 * comes. A chain that passes through any other method or kind of stage shows nothing.
 */
final class ChainedStage<T> extends CompletableFuture<T> {
  /** An action can make a stage wait for itself. */
  private static final int MOST_LINKS = 100_000;

  /** The request whose answer a stage waits for, or had. */
  record Awaited(String key, Position position) {}

  /**
   * What a stage waits for.
   *
   * @param goesOn whether a function is then to give it another stage
   */
  private record Source(Link link, boolean goesOn) {}

  /** A stage's place in its chain. It is apart from the stage, so that it keeps no answer alive. */
  static final class Link {
    private volatile @Nullable String requestKey;
    private volatile @Nullable Source source;

    /** Whether a function has been given its request's answer, to go on to another stage. */
    private volatile boolean followed;

    @Nullable Awaited awaited() {
      Source request = request();
      String key = request == null ? null : request.link.requestKey;
      return request == null || key == null
          ? null
          : new Awaited(
              key, request.goesOn || request.link.followed ? Position.FOLLOWED : Position.LAST);
    }

    /** The request's stage at the start of its chain. */
    private @Nullable Source request() {
      boolean goesOn = false;
      Link link = this;
      for (int i = 0; i < MOST_LINKS; i++) {
        if (link.requestKey != null) {
          return new Source(link, goesOn);
        }
        Source source = link.source;
        if (source == null) {
          return null;
        }
        goesOn |= source.goesOn;
        link = source.link;
      }
      return null;
    }

    private void takeFrom(@Nullable Link stage, boolean goesOn) {
      source = stage == null ? null : new Source(stage, goesOn);
    }
  }

  private final Link link = new Link();

  static @Nullable Link linkOf(CompletionStage<?> stage) {
    return stage instanceof ChainedStage<?> chained ? chained.link : null;
  }

  /** This is the stage of the request that has that key. */
  ChainedStage<T> answering(String key) {
    link.requestKey = key;
    return this;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ChainedStage<>();
  }

  @Override
  public <U> CompletableFuture<U> thenCompose(
      Function<? super T, ? extends CompletionStage<U>> function) {
    Link step = new Link();
    step.takeFrom(link, true);
    return from(
        step,
        super.thenCompose(
            value -> {
              CompletionStage<U> next = function.apply(value);
              Source request = link.request();
              if (request != null) {
                request.link.followed = true;
              }
              step.takeFrom(linkOf(next), false);
              return next;
            }));
  }

  @Override
  public <U> CompletableFuture<U> thenApply(Function<? super T, ? extends U> function) {
    return from(link, super.thenApply(function));
  }

  @Override
  public CompletableFuture<Void> thenAccept(Consumer<? super T> action) {
    return from(link, super.thenAccept(action));
  }

  @Override
  public CompletableFuture<Void> thenRun(Runnable action) {
    return from(link, super.thenRun(action));
  }

  @Override
  public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> function) {
    return from(link, super.handle(function));
  }

  @Override
  public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
    return from(link, super.whenComplete(action));
  }

  @Override
  public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> function) {
    return from(link, super.exceptionally(function));
  }

  private static <U> CompletableFuture<U> from(Link source, CompletableFuture<U> derived) {
    ((ChainedStage<U>) derived).link.takeFrom(source, false);
    return derived;
  }
}
