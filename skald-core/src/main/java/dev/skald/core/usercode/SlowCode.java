package dev.skald.core.usercode;

import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What a node has learnt of the application's code that is slow or hangs. Any thread may use it.
 *
 * <p>One slow run proves nothing, since a pause of the whole process makes any code look slow. A
 * handler is slow for one object if it was so twice running, and for all objects while its slow
 * runs outweigh its fast ones.
 */
public final class SlowCode {
  static final long SLOW_NANOS = 10_000_000;

  /** A slow run outweighs this many fast ones. */
  private static final int STRIKE = 20;

  private static final int SLOW_ABOVE = 2 * STRIKE;
  private static final int MAX_SCORE = 3 * STRIKE;

  /** The most objects that are remembered for one handler. */
  private static final int MAX_OBJECTS = 1024;

  /** Code that has hung for this many keys is paused, since each hang costs a thread. */
  private static final int MAX_HANGS = 8;

  /** Its hangs are forgotten after this many sound runs, so that rare bad keys pause nothing. */
  private static final int SOUND_RUNS = 1000;

  private static final long LATE_RETRY_GAP_MILLIS = 600_000;

  /** What a turn is expected to produce until one has run off the loop. */
  private static final long UNKNOWN_BYTES = 4 << 20;

  /** Loops may race on the score, which only makes it a little less exact. */
  private static final class History {
    volatile int score;
    volatile boolean quickSinceStrike;
    volatile long expectedBytes = UNKNOWN_BYTES;

    /** The objects for which its last run was slow, and whether the one before that was too. */
    final Map<Address, Boolean> objects = new ConcurrentHashMap<>();

    final Set<Address> hung = ConcurrentHashMap.newKeySet();
    volatile int runsSinceHang;
  }

  private final Map<CodeName, History> histories = new ConcurrentHashMap<>();

  private final Map<Address, Long> retriedAt = new ConcurrentHashMap<>();
  private volatile boolean anyHung;

  /** The code that never returned because the process ended. */
  public final FatalWork fatalWork;

  /** For a leader that runs outside any cluster. */
  public SlowCode() {
    this(FatalWork.inMemory());
  }

  public SlowCode(FatalWork fatalWork) {
    this.fatalWork = fatalWork;
  }

  /** Takes the time of one run. */
  public void ran(CodeName code, Address owner, long nanos) {
    History history = nanos > SLOW_NANOS ? strike(code, owner) : histories.get(code);
    if (history == null) {
      return;
    }
    if (nanos <= SLOW_NANOS) {
      int score = history.score;
      if (score > 0) {
        history.score = score - 1;
        history.quickSinceStrike = true;
      }
      history.objects.remove(owner);
    }
    if (!history.hung.isEmpty()) {
      int runs = history.runsSinceHang + 1;
      history.runsSinceHang = runs;
      if (runs >= SOUND_RUNS) {
        history.hung.clear();
      }
    }
  }

  private History strike(CodeName code, Address owner) {
    History history = histories.computeIfAbsent(code, unused -> new History());
    history.score = Math.min(MAX_SCORE, history.score + STRIKE);
    if (history.objects.size() >= MAX_OBJECTS) {
      history.objects.clear();
    }
    history.objects.merge(owner, false, (before, unused) -> true);
    return history;
  }

  /** Takes the size of the effects of one run off the loop. */
  public void produced(CodeName code, long bytes) {
    History history = histories.get(code);
    if (history != null) {
      long expected = history.expectedBytes;
      history.expectedBytes = Math.max(bytes, expected / 2);
    }
  }

  /** How much memory to set aside for its next run off the loop. */
  public long expectedBytes(CodeName code) {
    History history = histories.get(code);
    return history == null ? UNKNOWN_BYTES : history.expectedBytes;
  }

  /** Whether it should be kept off the loop. */
  public boolean isSlow(CodeName code, Address owner) {
    History history = histories.get(code);
    return history != null
        && (history.score > SLOW_ABOVE || history.objects.getOrDefault(owner, false));
  }

  /** Whether it has only been slow since its first slow run, but is not yet kept off the loop. */
  public boolean isSuspect(CodeName code, Address owner) {
    History history = histories.get(code);
    return history != null && !history.quickSinceStrike && !isSlow(code, owner);
  }

  void hung(CodeName code, Address owner) {
    anyHung = true;
    History history = strike(code, owner);
    history.score = MAX_SCORE;
    history.runsSinceHang = 0;
    history.hung.add(owner);
  }

  /** Whether it has hung for any key, and has not been given another chance since. */
  public boolean hasHung(CodeName code) {
    return hangs(code) > 0;
  }

  boolean hasHungFor(CodeName code, Address owner) {
    History history = anyHung ? histories.get(code) : null;
    return history != null && history.hung.contains(owner);
  }

  boolean hangsTooOften(CodeName code) {
    return hangs(code) >= MAX_HANGS;
  }

  /** The code that this node pauses on every shard that it leads. */
  public List<CodeName> hangingTooOften() {
    return anyHung ? histories.keySet().stream().filter(this::hangsTooOften).toList() : List.of();
  }

  private int hangs(CodeName code) {
    History history = anyHung ? histories.get(code) : null;
    return history == null ? 0 : history.hung.size();
  }

  /**
   * Whether to retry, without an operator, an owner whose abandoned code has returned after all.
   * Each try may cost a thread, so it gets one in a long while, whether it ran on a loop or beside
   * one.
   */
  public boolean takeLateRetry(Address owner, long nowMillis) {
    retriedAt.values().removeIf(at -> nowMillis - at > LATE_RETRY_GAP_MILLIS);
    return retriedAt.putIfAbsent(owner, nowMillis) == null;
  }

  public void forgetHangs(CodeName code) {
    History history = histories.get(code);
    if (history != null) {
      history.hung.clear();
    }
  }

  void forgetHangs(Address owner) {
    histories.values().forEach(history -> history.hung.remove(owner));
  }
}
