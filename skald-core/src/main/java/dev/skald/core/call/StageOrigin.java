package dev.skald.core.call;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where an {@link ActionStage} came from. It tells a result or a hand-over that follows an effect
 * from one that gave up on it, whichever threads ran them. Any thread may use it.
 */
final class StageOrigin {
  private static final long NEVER = Long.MAX_VALUE;

  /** What the stages of one attempt share. */
  static final class Family {
    /** Orders their making and their ending. */
    private final AtomicLong count = new AtomicLong();

    /** Those that the action has ended by hand. */
    private final Queue<StageOrigin> cut = new ConcurrentLinkedQueue<>();
  }

  private final Family family;
  private final long number;

  /** The stage that this one was derived from. */
  private final @Nullable StageOrigin source;

  /** A second stage that it waits for. */
  private volatile @Nullable StageOrigin awaited;

  /** Whether it may wait for some other stage than those two. */
  private volatile boolean opaque;

  /** The stage whose function made this one and returned it, or returned one derived from it. */
  private volatile @Nullable StageOrigin maker;

  /** When, by that count, the action ended the stage by hand, as a time-out does. */
  private volatile long cutAt = NEVER;

  /** When Skald had ended the stage, and had run what was waiting for it. */
  private volatile long deliveredAt = NEVER;

  StageOrigin(Family family, @Nullable StageOrigin source) {
    this.family = family;
    this.source = source;
    number = family.count.incrementAndGet();
  }

  StageOrigin derived() {
    return new StageOrigin(family, this);
  }

  StageOrigin unrelated() {
    StageOrigin other = new StageOrigin(family, null);
    other.awaitUnknown();
    return other;
  }

  void awaitUnknown() {
    opaque = true;
  }

  void cut() {
    cutAt = Math.min(cutAt, family.count.incrementAndGet());
    family.cut.add(this);
  }

  void delivered() {
    deliveredAt = family.count.incrementAndGet();
  }

  <S> S await(S stage) {
    awaited = of(stage);
    opaque = awaited == null;
    return stage;
  }

  /** Runs this stage's function, which may return a stage. */
  <V> V run(Supplier<V> function) {
    long before = family.count.get();
    V value = function.get();
    for (StageOrigin made = of(value); made != null && made.number > before; made = made.source) {
      made.maker = this;
    }
    return value;
  }

  private @Nullable StageOrigin of(@Nullable Object value) {
    return value instanceof ActionStage<?> stage && stage.origin().family.equals(family)
        ? stage.origin()
        : null;
  }

  /** Whether this stage was made by a function that could not run without that effect's answer. */
  boolean follows(StageOrigin effect) {
    List<@Nullable StageOrigin> sources = new ArrayList<>();
    for (StageOrigin outer = maker; outer != null; outer = outer.maker) {
      sources.add(outer.source);
    }
    return ancestry(sources, NEVER).contains(effect);
  }

  /**
   * Whether a result may stand in for this effect's answer. Once the action has cut short a stage
   * that may have waited for that answer, a result must be seen to have waited for it.
   *
   * @param result null for a future that the attempt did not give
   */
  boolean mayBeReplacedIn(@Nullable StageOrigin result) {
    long answeredAt = deliveredAt;
    for (StageOrigin stage : family.cut) {
      if (stage.cutAt < answeredAt && stage.mayAwait(this)) {
        return result == null || !ancestry(List.of(result), answeredAt).contains(this);
      }
    }
    return false;
  }

  private boolean mayAwait(StageOrigin effect) {
    return ancestry(List.of(this), 0).stream()
        .anyMatch(stage -> stage.opaque || stage.equals(effect));
  }

  /** It passes through no stage that was cut before {@code time}. */
  private static Set<StageOrigin> ancestry(List<@Nullable StageOrigin> from, long time) {
    List<@Nullable StageOrigin> open = new ArrayList<>(from);
    Set<StageOrigin> seen = new HashSet<>();
    while (!open.isEmpty()) {
      StageOrigin stage = open.removeLast();
      if (stage != null && stage.cutAt >= time && seen.add(stage)) {
        open.add(stage.source);
        open.add(stage.awaited);
      }
    }
    return seen;
  }
}
