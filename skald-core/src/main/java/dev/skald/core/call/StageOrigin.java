package dev.skald.core.call;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where an {@link ActionStage} came from. It tells a result or a hand-over that follows an effect
 * from one that gave up on it, whichever threads ran them. Any thread may use it.
 */
final class StageOrigin {
  private static final long NEVER = Long.MAX_VALUE;

  /** Orders the making and the ending of an attempt's stages. */
  private final AtomicLong count;

  private final long number;

  /** The stage that this one was derived from. */
  private final @Nullable StageOrigin source;

  /** A second stage that it waits for. */
  private volatile @Nullable StageOrigin awaited;

  /** The stage whose function made this one and returned it, or returned one derived from it. */
  private volatile @Nullable StageOrigin maker;

  /** When, by that count, the action ended the stage by hand, as a time-out does. */
  private volatile long cutAt = NEVER;

  /** When Skald had ended the stage, and had run what was waiting for it. */
  private volatile long deliveredAt = NEVER;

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
    cutAt = Math.min(cutAt, count.incrementAndGet());
  }

  void delivered() {
    deliveredAt = count.incrementAndGet();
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
    List<@Nullable StageOrigin> sources = new ArrayList<>();
    for (StageOrigin outer = maker; outer != null; outer = outer.maker) {
      sources.add(outer.source);
    }
    return leadTo(effect, sources, NEVER);
  }

  /** Whether this stage comes of that effect only through stages that gave up on its answer. */
  boolean gaveUpOn(StageOrigin effect) {
    return leadTo(effect, List.of(this), 0) && !leadTo(effect, List.of(this), effect.deliveredAt);
  }

  /** It passes through no stage that was cut before {@code time}. */
  private static boolean leadTo(StageOrigin effect, List<@Nullable StageOrigin> from, long time) {
    List<@Nullable StageOrigin> open = new ArrayList<>(from);
    Set<StageOrigin> seen = new HashSet<>();
    while (!open.isEmpty()) {
      StageOrigin stage = open.removeLast();
      if (stage != null && stage.cutAt >= time && seen.add(stage)) {
        open.add(stage.source);
        open.add(stage.awaited);
      }
    }
    return seen.contains(effect);
  }
}
