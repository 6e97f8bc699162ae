package dev.skald.core.call;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where an {@link ActionStage} came from. It tells a hand-over that follows an effect from one that
 * gave up on it, whichever threads ran them. Any thread may use it.
 */
final class StageOrigin {
  /** Numbers an attempt's stages in the order in which they are made. */
  private final AtomicLong count;

  private final long number;

  /** The stage that this one was derived from. */
  private final @Nullable StageOrigin source;

  /** A second stage that it waits for. */
  private volatile @Nullable StageOrigin awaited;

  /** The stage whose function made this one and returned it, or returned one derived from it. */
  private volatile @Nullable StageOrigin maker;

  /** Whether the action has ended the stage by hand, as a time-out does. */
  private volatile boolean cut;

  StageOrigin(AtomicLong count, @Nullable StageOrigin source) {
    this.count = count;
    this.source = source;
    number = count.incrementAndGet();
  }

  StageOrigin derived() {
    return new StageOrigin(count, this);
  }

  StageOrigin unrelated() {
    return new StageOrigin(count, null);
  }

  void cut() {
    cut = true;
  }

  <S> S await(S stage) {
    awaited = of(stage);
    return stage;
  }

  /** Runs this stage's function, which may return a stage. */
  <V> V run(Supplier<V> function) {
    long before = count.get();
    V value = function.get();
    for (StageOrigin made = of(value); made != null && made.number > before; made = made.source) {
      made.maker = this;
    }
    return value;
  }

  private @Nullable StageOrigin of(@Nullable Object value) {
    return value instanceof ActionStage<?> stage && stage.origin().count.equals(count)
        ? stage.origin()
        : null;
  }

  /** Whether this stage was made by a function that could not run without that effect's answer. */
  boolean follows(StageOrigin effect) {
    Deque<StageOrigin> open = new ArrayDeque<>();
    for (StageOrigin outer = maker; outer != null; outer = outer.maker) {
      add(outer.source, open);
    }
    Set<StageOrigin> seen = new HashSet<>();
    for (StageOrigin stage = open.poll(); stage != null; stage = open.poll()) {
      if (seen.add(stage)) {
        add(stage.source, open);
        add(stage.awaited, open);
      }
    }
    return seen.contains(effect);
  }

  private static void add(@Nullable StageOrigin stage, Deque<StageOrigin> open) {
    if (stage != null && !stage.cut) {
      open.add(stage);
    }
  }
}
