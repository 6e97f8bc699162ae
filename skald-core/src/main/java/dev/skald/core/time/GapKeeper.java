package dev.skald.core.time;

import dev.skald.core.state.Rows;
import dev.skald.model.wire.Format;
import java.util.function.LongSupplier;

/**
 * A leader's record of its shard's {@link Gaps}. A batch can commit only with a peer's answer,
 * which shows any suspension before it, so the next batch can note that. But a restart makes a
 * leader forget it, so one that has only its disk to go by distrusts the last batch there, unless
 * that was a closing one. See journal/suspended-leaders.md.
 */
public final class GapKeeper {
  /** A leader that has been idle for this long logs a closing batch. */
  private static final long IDLE_MILLIS = 5000;

  private static final long NOT_CLOSING = -1;

  private final Rows rows;
  private final ShardTime time;

  /** One replica has no other clock to go by. */
  private final boolean hasPeers;

  private Gaps gaps;
  private long stoodStillAt;
  private long passedBefore;
  private long sealedAt;

  /** The open batch's weight just after it was made a closing one. */
  private long closingWeight = NOT_CLOSING;

  public GapKeeper(Rows rows, ShardTime time, boolean hasPeers) {
    this.rows = rows;
    this.time = time;
    this.hasPeers = hasPeers;
    gaps = Gaps.load(rows);
    stoodStillAt = time.stoodStillAt();
    passedBefore = sealedAt = time.passed();
  }

  /** {@code committed} is the time of the shard's last batch. */
  public void distrustLastBatch(long committed, long retention) {
    if (!gaps.closed()) {
      note(committed, retention);
    }
  }

  public Gaps gaps() {
    return gaps;
  }

  /** Call it whenever the clocks have been read. */
  public void noteAnySuspension(LongSupplier retention) {
    if (stoodStillAt != time.stoodStillAt()) {
      if (!time.certain()) {
        return;
      }
      stoodStillAt = time.stoodStillAt();
      if (!gaps.closed() || rows.weight() > 0) {
        note(passedBefore, retention.getAsLong());
      }
    }
    passedBefore = time.passed();
  }

  private void note(long batchTime, long retention) {
    if (keepsGaps()) {
      save(gaps.with(Gaps.Gap.after(batchTime, time.now(), retention)));
    }
  }

  public void tick() {
    if (!gaps.closed() && rows.weight() == 0 && time.now() - sealedAt >= IDLE_MILLIS) {
      save(new Gaps(true, gaps.all()));
      closingWeight = rows.weight();
    }
  }

  /** Must come last before a batch is sealed. */
  public void endBatch() {
    if (gaps.closed() && rows.weight() != closingWeight && keepsGaps()) {
      save(new Gaps(false, gaps.all()));
    }
    closingWeight = NOT_CLOSING;
    sealedAt = time.now();
  }

  private boolean keepsGaps() {
    return hasPeers && rows.writes(Format.V6);
  }

  private void save(Gaps next) {
    gaps = next;
    rows.put(Gaps.KEY, next);
  }
}
