package dev.skald.core.metrics;

import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import java.util.LinkedHashMap;
import java.util.Map;

/** One replica's totals, and its busiest objects. They outlast its terms as leader. */
public final class Counters {
  /** What is counted. */
  public enum Count {
    TURNS("turns"),
    HANDLER_FAILURES("handlerFailures"),
    SCHEDULES_FIRED("schedulesFired"),
    SAGAS_STARTED("sagasStarted"),
    SAGAS_COMPLETED("sagasCompleted"),
    SAGAS_COMPENSATED("sagasCompensated"),
    SAGAS_SPILLED("sagasSpilled"),
    ATTEMPTS("attempts"),
    FAILED_ATTEMPTS("failedAttempts"),
    REFUSED_AS_BUSY("refusedAsBusy"),
    BATCHES("batches"),
    READ_BATCHES("readBatches"),
    BATCH_BYTES("batchBytes");

    private final String label;

    Count(String label) {
      this.label = label;
    }
  }

  private static final int SAMPLE_EVERY = 17;
  private static final int CANDIDATES = 256;
  private static final int SHOWN = 5;

  private final long[] counts = new long[Count.values().length];
  private final Map<Address, Long> sampled = new LinkedHashMap<>();
  private Map<String, Long> hot = Map.of();
  private Map<String, String> restraining = new LinkedHashMap<>();
  private Map<String, String> restrained = Map.of();
  private long workBefore;
  private long workTaken;
  private long load;
  private long codeNanos;

  public void add(Count count, long amount) {
    counts[count.ordinal()] += amount;
  }

  /** Counts a turn. A busy object is all but sure to be among the first sampled in each second. */
  public void turn(Address object) {
    if (++counts[Count.TURNS.ordinal()] % SAMPLE_EVERY == 0
        && (sampled.size() < CANDIDATES || sampled.containsKey(object))) {
      sampled.merge(object, (long) SAMPLE_EVERY, Long::sum);
    }
  }

  /**
   * Takes the last turn out of the {@link #load}. The rate at which a backlog is worked off shows
   * how much time a node has to spare, and is no reason to move or split its shards.
   */
  public void discountTurn() {
    workBefore++;
  }

  /** A handler or an action has been started off the loop, because it is slow. */
  public void ranAside(CodeName code) {
    restraining.put(code.toString(), "slow");
  }

  public void demoted(CodeName code) {
    restraining.put(code.toString(), "demoted");
  }

  public void paused(CodeName code) {
    restraining.put(code.toString(), "paused");
  }

  /** The code that was restrained in the last second, and how: slow, demoted or paused. */
  public Map<String, String> restrained() {
    return restrained;
  }

  /** The turns of objects, and the sagas started, in the last second. */
  public long load() {
    return load;
  }

  /** What {@link #load} counts, and any backlog too, since this was last called. */
  public long takeWork() {
    long fresh = work() - workTaken;
    workTaken += fresh;
    return fresh;
  }

  /** The application's code has run on the loop for that long. */
  public void ranCode(long nanos) {
    codeNanos += nanos;
  }

  /** How long it has, since this was last called. */
  public long takeCodeNanos() {
    long fresh = codeNanos;
    codeNanos = 0;
    return fresh;
  }

  private long work() {
    return counts[Count.TURNS.ordinal()] + counts[Count.SAGAS_STARTED.ordinal()];
  }

  /** A busy loop's ticks are late, so the second has lasted {@code millis}. */
  public void endSecond(long millis) {
    restrained = restraining;
    restraining = new LinkedHashMap<>();
    long work = work();
    load = Math.max(0, work - workBefore) * 1000 / Math.max(1, millis);
    workBefore = work;
    hot = new LinkedHashMap<>();
    sampled.entrySet().stream()
        .filter(entry -> entry.getValue() > SAMPLE_EVERY)
        .sorted(Map.Entry.<Address, Long>comparingByValue().reversed())
        .limit(SHOWN)
        .forEach(entry -> hot.put(entry.getKey().toString(), entry.getValue()));
    sampled.clear();
  }

  /** The busiest objects of the last second, with their estimated turns. */
  public Map<String, Long> hot() {
    return hot;
  }

  public Map<String, Long> totals() {
    Map<String, Long> totals = new LinkedHashMap<>();
    for (Count count : Count.values()) {
      totals.put(count.label, counts[count.ordinal()]);
    }
    return totals;
  }
}
