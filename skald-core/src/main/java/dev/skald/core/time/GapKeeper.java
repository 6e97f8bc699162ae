package dev.skald.core.time;

import dev.skald.core.state.BatchDates;
import dev.skald.core.state.Rows;
import java.util.function.LongSupplier;

/**
 * A leader's record of its shard's {@link Gaps}. A batch can commit only with a peer's answer,
 * which shows any suspension before it, so the next batch can note that. For a leader's last batch,
 * its successor's verdict does so. See journal/suspended-leaders.md.
 */
public final class GapKeeper {
  /** The leader that found a suspension this lately may have been dropped with its note of it. */
  private static final long LATELY_MILLIS = 2000;

  private final Rows rows;
  private final ShardTime time;

  /** One replica has no other clock to go by. */
  private final boolean hasPeers;

  private Gaps gaps;
  private long stoodStillAt;
  private long passedBefore;

  // The dates that the open batch may have given.
  private long first;
  private long last;

  /** {@code committed} are the dates of the shard's last batch. */
  public GapKeeper(
      Rows rows, ShardTime time, boolean hasPeers, BatchDates committed, long retention) {
    this.rows = rows;
    this.time = time;
    this.hasPeers = hasPeers;
    gaps = Gaps.load(rows);
    stoodStillAt = time.stoodStillAt();
    passedBefore = time.passed();
    first = last = time.now();
    boolean justWoke = time.stoodStillWithin(LATELY_MILLIS);
    BatchDates judged =
        justWoke ? committed.after(new BatchDates.Verdict(time.now(), true)) : committed;
    save(gaps.with(judged, retention));
  }

  public Gaps gaps() {
    return gaps;
  }

  /** Call it whenever the clocks have been read. */
  public void clocksRead(LongSupplier retention) {
    boolean empty = rows.weight() == 0;
    first = empty ? time.now() : Math.min(first, time.now());
    last = empty ? time.now() : Math.max(last, time.now());
    if (stoodStillAt != time.stoodStillAt()) {
      if (!time.certain()) {
        return;
      }
      stoodStillAt = time.stoodStillAt();
      save(gaps.with(Gaps.Gap.after(passedBefore, time.now(), retention.getAsLong())));
    }
    passedBefore = time.passed();
  }

  /** Gives the dates of the batch that is being sealed. Those of the next are later. */
  public BatchDates takeDates() {
    if (!hasPeers) {
      return BatchDates.NONE;
    }
    BatchDates dates = new BatchDates(first, Math.max(last, time.now()));
    time.moveOn();
    first = last = time.now();
    return dates;
  }

  private void save(Gaps next) {
    if (hasPeers && !next.equals(gaps)) {
      gaps = next;
      rows.put(Gaps.KEY, next);
    }
  }
}
