package dev.skald.core.object.schedule;

import dev.skald.core.context.BatchContext;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Arrays;

/**
 * Bounds the times to which schedules have been put off, so that most firings need not look for an
 * earlier occurrence of their object. It keeps a row for each group of objects. So a failing
 * schedule slows only its group, and a new leader knows as much as the last. See
 * journal/cheap-reminders.md.
 */
final class PutOffs {
  static final int GROUPS = 1024;

  /** A group's bound is set this far beyond the need, so that its row seldom changes. */
  private static final long SLACK_MILLIS = 1000;

  /**
   * More than the longest back-off. What was put off with no record is due this soon after an
   * election, or, if many were spaced out, this soon after another of them.
   */
  private static final long CHAIN_MILLIS = 15_000;

  private static final long UNREAD = -1;
  private static final Key UNRECORDED = Key.of(Table.SCHEDULES_PUT_OFF.key());

  private record Bound(long time) implements Row {
    static Bound read(Input in) {
      return new Bound(in.varlong());
    }

    @Override
    public void writeTo(Output out) {
      out.varint(time);
    }
  }

  /** The bound of all occurrences up to {@code last}, which format 5 may have put off. */
  private record Unrecorded(long last, long bound) implements Row {
    static Unrecorded read(Input in) {
      return new Unrecorded(in.varlong(), in.varlong());
    }

    @Override
    public void writeTo(Output out) {
      out.varint(last).varint(bound);
    }
  }

  private final BatchContext context;
  private long[] bounds = {};
  private Unrecorded unrecorded;

  PutOffs(BatchContext context) {
    this.context = context;
    Unrecorded stored = context.rows.get(UNRECORDED, Unrecorded::read);
    unrecorded = stored != null ? stored : saved(context.now(), context.now() + CHAIN_MILLIS);
  }

  private Unrecorded saved(long last, long bound) {
    Unrecorded row = new Unrecorded(last, bound);
    context.rows.put(UNRECORDED, row);
    return row;
  }

  static int groupOf(Address object) {
    return object.hash() & (GROUPS - 1);
  }

  /** No schedule of the object has been put off to a later time than this. */
  long bound(Address object) {
    return Math.max(unrecorded.bound, boundOf(groupOf(object)));
  }

  /** Takes each schedule that is stored, unless later ones may pass it. */
  void note(Address object, Schedule schedule) {
    int group = groupOf(object);
    if (schedule.isPutOff() && schedule.due() > boundOf(group)) {
      bounds[group] = schedule.due() + SLACK_MILLIS;
      context.rows.put(keyOf(group), new Bound(bounds[group]));
    }
  }

  /** Takes each schedule that is removed, since another of format 5 may follow it. */
  void noteRemoved(Schedule schedule) {
    long chained = schedule.due() + CHAIN_MILLIS;
    if (schedule.isPutOff()
        && schedule.occurrence() <= unrecorded.last
        && schedule.due() <= unrecorded.bound
        && chained > unrecorded.bound) {
      unrecorded = saved(unrecorded.last, chained);
    }
  }

  private long boundOf(int group) {
    if (bounds.length == 0) {
      bounds = new long[GROUPS];
      Arrays.fill(bounds, UNREAD);
    }
    if (bounds[group] == UNREAD) {
      Bound stored = context.rows.get(keyOf(group), Bound::read);
      bounds[group] = stored == null ? 0 : stored.time;
    }
    return bounds[group];
  }

  private static Key keyOf(int group) {
    return Key.of(Table.SCHEDULES_PUT_OFF.key().i32(group));
  }
}
