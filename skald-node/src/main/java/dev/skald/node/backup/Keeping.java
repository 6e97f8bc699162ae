package dev.skald.node.backup;

import java.time.Duration;

/**
 * Which backups outlive a new one: the latest {@code count}, and as many more as it takes to reach
 * back as far as that many would on schedule. So extra backups never shorten the history.
 *
 * @param every zero where there is no schedule
 */
public record Keeping(int count, Duration every) {
  public static Keeping latest(int count) {
    return new Keeping(count, Duration.ZERO);
  }

  /** Counts the backups that are kept, from the latest back. */
  final class Tally {
    private int kept;
    private long oldest;
    private long coveredMillis;

    /** A gap counts for one interval at most, so no leap of a clock stands in for the history. */
    void add(long time) {
      coveredMillis += kept++ == 0 ? 0 : Math.clamp(oldest - time, 0, every.toMillis());
      oldest = time;
    }

    boolean isFull() {
      return kept >= count && (every.isZero() || coveredMillis / every.toMillis() >= count - 1);
    }
  }
}
