package dev.skald.core.index;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a shard's {@link Fill} has got. Both halves of a split go on from it.
 *
 * <p>The row has two lists of indexes' ids. The stamp ends the first, and the checked indexes end
 * the second, each after a divider. A row of format 4 has no dividers, and counts as another
 * build's.
 *
 * @param history the depth of the cluster's history. In a new one, entries may have been lost.
 * @param stamp that of the build that leads, or {@link #NO_STAMP}
 * @param kept the indexes that turns keep up to date
 * @param whole those of them in which some build has filed every owner
 * @param checked those in which this build has. Only they answer.
 * @param cursor the next row to look at, or null at the end
 */
record FillState(
    int history,
    long stamp,
    List<Long> kept,
    List<Long> whole,
    List<Long> checked,
    @Nullable Key cursor)
    implements Row {
  static final long NO_STAMP = 0;
  static final FillState UNUSED = new FillState(0, NO_STAMP, List.of(), List.of(), List.of(), null);
  private static final long DIVIDER = 0;

  static FillState read(Input in) {
    int history = in.varint();
    List<Long> kept = in.list(Input::i64);
    List<Long> whole = in.list(Input::i64);
    boolean stamped = kept.contains(DIVIDER);
    return new FillState(
        history,
        stamped ? kept.getLast() : NO_STAMP,
        beforeDivider(kept),
        beforeDivider(whole),
        stamped ? afterDivider(whole) : whole,
        in.bool() ? new Key(in.bytes()) : null);
  }

  private static List<Long> beforeDivider(List<Long> ids) {
    return ids.stream().takeWhile(id -> id != DIVIDER).toList();
  }

  private static List<Long> afterDivider(List<Long> ids) {
    return ids.stream().skip(ids.indexOf(DIVIDER) + 1L).map(id -> ~id).toList();
  }

  /** The state in which a build that has the {@code declared} indexes begins to check them. */
  FillState begin(int history, long stamp, List<Long> declared, Key cursor) {
    boolean sameHistory = history == this.history;
    return new FillState(
        history,
        stamp,
        declared,
        declared.stream().filter(id -> sameHistory && whole.contains(id)).toList(),
        List.of(),
        cursor);
  }

  FillState with(List<Long> whole, List<Long> checked, @Nullable Key cursor) {
    return new FillState(history, stamp, kept, whole, checked, cursor);
  }

  @Override
  public void writeTo(Output out) {
    out.varint(history).varint(kept.size() + 2);
    kept.forEach(out::i64);
    out.i64(DIVIDER);
    out.i64(stamp).varint(whole.size() + 1 + checked.size());
    whole.forEach(out::i64);
    out.i64(DIVIDER);
    checked.forEach(id -> out.i64(~id));
    out.bool(cursor != null);
    if (cursor != null) {
      out.bytes(cursor.bytes());
    }
  }
}
