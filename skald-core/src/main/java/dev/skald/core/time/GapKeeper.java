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
  private final Rows rows;
  private final ShardTime time;

  /** One replica has no other clock to go by. */
  private final boolean hasPeers;

  private Gaps gaps;

  /** Whether this leader has yet had a certain time, and cut the inherited gaps off there. */
  private boolean trimmed;

  private long stoodStillAt;
  private long passedBefore;

  // The dates that the open batch may have given.
  private long first;
  private long last;

  /** The latest date of the batch before it. */
  private long sealedUpTo;

  private final long inheritedBegunBy;

  /** {@code committed} are the dates of the shard's last batch. */
  public GapKeeper(
      Rows rows, ShardTime time, boolean hasPeers, BatchDates committed, long retention) {
    this.rows = rows;
    this.time = time;
    this.hasPeers = hasPeers;
    gaps = Gaps.load(rows);
    stoodStillAt = time.stoodStillAt();
    passedBefore = time.passed();
    sealedUpTo = committed.last();
    first = last = time.now();
    BatchDates judged = committed.begunUpTo(time.begunBy(committed));
    save(gaps.with(judged, retention));
    inheritedBegunBy = time.wasFoundedOn(committed) ? 0 : gaps.latestStart(committed.last());
  }

  public Gaps gaps() {
    return gaps;
  }

  /** A time by which this group's last batch before this leader's had begun, or 0. */
  public long inheritedBegunBy() {
    return inheritedBegunBy;
  }

  /** Call it whenever the clocks have been read. */
  public void clocksRead(LongSupplier retention) {
    boolean empty = rows.weight() == 0;
    first = empty ? time.now() : Math.min(first, time.now());
    last = empty ? time.now() : Math.max(last, time.now());
    if (!trimmed && time.certain()) {
      trimmed = true;
      save(gaps.upTo(time.now()));
    }
    if (stoodStillAt != time.stoodStillAt()) {
      if (!time.certain()) {
        return;
      }
      stoodStillAt = time.stoodStillAt();
      save(gaps.with(Gaps.Gap.after(passedBefore, time.now(), retention.getAsLong())));
    }
    passedBefore = time.passed();
  }

  /** Gives the dates of the batch that is being sealed. */
  public BatchDates takeDates() {
    if (!hasPeers) {
      return BatchDates.NONE;
    }
    // A date that the last batch gave too stays trusted, since its clients may have been answered.
    long from = first == sealedUpTo ? first + 1 : first;
    sealedUpTo = Math.max(last, time.now());
    BatchDates dates = time.sealed(from, Math.max(from, sealedUpTo));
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
