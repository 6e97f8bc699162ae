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
final class Lineage {
  /** Numbers an attempt's stages in the order in which they are made. */
  private final AtomicLong count;

  private final long number;

  /** The stage that this one was derived from. */
  private final @Nullable Lineage source;

  /** A second stage that it waits for. */
  private volatile @Nullable Lineage awaited;

  /** The stage whose function made this one and returned it, or returned one derived from it. */
  private volatile @Nullable Lineage maker;

  /** Whether the action has ended the stage by hand, as a time-out does. */
  private volatile boolean cut;

  Lineage(AtomicLong count, @Nullable Lineage source) {
    this.count = count;
    this.source = source;
    number = count.incrementAndGet();
  }

  Lineage derived() {
    return new Lineage(count, this);
  }

  Lineage unrelated() {
    return new Lineage(count, null);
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
    for (Lineage made = of(value); made != null && made.number > before; made = made.source) {
      made.maker = this;
    }
    return value;
  }

  private @Nullable Lineage of(@Nullable Object value) {
    return value instanceof ActionStage<?> stage && stage.lineage().count.equals(count)
        ? stage.lineage()
        : null;
  }

  /** Whether this stage was made by a function that could not run without that effect's answer. */
  boolean follows(Lineage effect) {
    Deque<Lineage> open = new ArrayDeque<>();
    for (Lineage outer = maker; outer != null; outer = outer.maker) {
      add(outer.source, open);
    }
    Set<Lineage> seen = new HashSet<>();
    for (Lineage stage = open.poll(); stage != null; stage = open.poll()) {
      if (seen.add(stage)) {
        add(stage.source, open);
        add(stage.awaited, open);
      }
    }
    return seen.contains(effect);
  }

  private static void add(@Nullable Lineage stage, Deque<Lineage> open) {
    if (stage != null && !stage.cut) {
      open.add(stage);
    }
  }
}
