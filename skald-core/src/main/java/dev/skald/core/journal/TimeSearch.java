package dev.skald.core.journal;

import dev.skald.core.context.BatchContext;
import dev.skald.core.time.ShardTime;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a past time lies in a shard's journal, by bisecting its batches.
 *
 * <p>Entries' dates need not rise, since a clock may have been wrong. But a block expires one
 * retention after a time that was not behind the true one, and no date is much ahead of the true
 * time. So any one block can prove that all before it are too early, apart from those of {@link
 * dev.skald.core.time.DatesAhead}.
 */
final class TimeSearch {
  private final BatchContext context;
  private final Journal journal;
  private final List<Integer> retentions;

  TimeSearch(BatchContext context, Journal journal) {
    this.context = context;
    this.journal = journal;
    retentions = journal.retentionsInUse();
  }

  /**
   * A batch such that it and all before it have only earlier dates, or 0. It is nearly the last.
   */
  long lastBatchBefore(long time) {
    long early = 0;
    for (int seconds : retentions) {
      for (long late = context.rows.batch(); early + 1 < late; ) {
        long middle = early + (late - early) / 2;
        long found = firstBlock(seconds, middle).orElse(late);
        if (found < late && isBefore(journal.load(seconds, found), time)) {
          early = found;
        } else {
          late = middle;
        }
      }
    }
    return Math.min(early, context.datesAhead.lastBatchBefore(time));
  }

  private static boolean isBefore(@Nullable Block block, long time) {
    return block != null
        && block.expiry() - 1000L * block.retentionSeconds + ShardTime.MAX_CLOCK_LEAD_MILLIS < time;
  }

  /** The next batch that has any entry, or else the open one. */
  long firstBatchAfter(long batch) {
    return retentions.stream()
        .flatMapToLong(seconds -> firstBlock(seconds, batch + 1).stream())
        .min()
        .orElse(context.rows.batch());
  }

  private OptionalLong firstBlock(int seconds, long from) {
    return context
        .rows
        .keys(Block.key(seconds, from), Block.key(seconds, Long.MAX_VALUE), 1)
        .stream()
        .mapToLong(Block::batchOf)
        .findFirst();
  }
}
