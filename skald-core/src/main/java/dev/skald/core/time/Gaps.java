package dev.skald.core.time;

import dev.skald.core.state.BatchDates;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The dates that a shard does not trust, since its leader's clocks may have stood still. What began
 * at such a date counts its wait or its lifetime from the gap's end.
 */
public record Gaps(List<Gap> all) implements Row {
  /** Until a shard writes format 6. */
  public static final Gaps NONE = new Gaps(List.of());

  static final Key KEY = Key.of(Table.BACKUP.key().u8(40));

  // How far from its batch's time a date can be.
  private static final long BEFORE_MILLIS = 1000;
  private static final long AFTER_MILLIS = 2000;

  private static final int MOST = 32;

  /**
   * One stretch of such dates.
   *
   * @param from the first date that is not trusted
   * @param to the first that is trusted again
   * @param end a time by which all that has such a date had begun
   * @param retention that under which its keys were written
   */
  public record Gap(long from, long to, long end, long retention) {
    /** Of a batch with that time, which had been sealed by {@code end}. */
    static Gap after(long time, long end, long retention) {
      return new Gap(time - BEFORE_MILLIS, Math.min(time + AFTER_MILLIS, end), end, retention);
    }

    /** What it can take off a wait that still runs, as a share of that wait. */
    private double weight(long now) {
      return (end - from) / Math.max(1.0, (double) now - from);
    }
  }

  public static Gaps load(Rows rows) {
    Gaps stored = rows.get(KEY, Gaps::read);
    return stored == null ? NONE : stored;
  }

  private static Gaps read(Input in) {
    return new Gaps(
        in.list(gap -> new Gap(gap.varlong(), gap.varlong(), gap.varlong(), gap.varlong())));
  }

  @Override
  public void writeTo(Output out) {
    out.varint(all.size());
    for (Gap gap : all) {
      out.varint(gap.from).varint(gap.to).varint(gap.end).varint(gap.retention);
    }
  }

  /** Adds the dates of a batch that may have begun later than they say. */
  public Gaps with(BatchDates dates, long retention) {
    return dates.begunBy() - dates.last() > ShardClock.TOLERANCE_MILLIS
        ? with(new Gap(dates.first(), dates.last() + 1, dates.begunBy(), retention))
        : this;
  }

  /** If there are too many, the one that matters least is forgotten. */
  Gaps with(Gap gap) {
    List<Gap> more = new ArrayList<>(all);
    if (more.size() == MOST) {
      more.remove(more.stream().min(Comparator.comparingDouble(g -> g.weight(gap.end))).get());
    }
    more.add(gap);
    return new Gaps(List.copyOf(more));
  }

  /**
   * Cuts each gap off at {@code now}, since all that exists has begun by then. A fast clock may
   * have put a gap's dates or its end any distance ahead.
   */
  Gaps upTo(long now) {
    return new Gaps(
        all.stream()
            .filter(gap -> gap.from < now)
            .map(
                gap ->
                    new Gap(gap.from, Math.min(gap.to, now), Math.min(gap.end, now), gap.retention))
            .toList());
  }

  /** The latest time at which something with that date can have begun. */
  public long latestStart(long date) {
    long latest = date;
    for (int i = 0; i < all.size(); i++) {
      Gap gap = all.get(i);
      latest = gap.from <= date && date < gap.to ? Math.max(latest, gap.end) : latest;
    }
    return latest;
  }

  /** Lowers the expiry from which keys are kept, while a gap's would otherwise be forgotten. */
  public long keepsFrom(long expiry) {
    long kept = expiry;
    for (int i = 0; i < all.size(); i++) {
      Gap gap = all.get(i);
      kept = expiry <= gap.end + gap.retention ? Math.min(kept, gap.from + gap.retention) : kept;
    }
    return kept;
  }

  /** The least expiry that a key can have which the batch with that time, or a later one, wrote. */
  public static long leastExpiryFrom(long time, long retention) {
    return time - BEFORE_MILLIS + retention;
  }
}
