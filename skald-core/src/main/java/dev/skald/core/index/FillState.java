package dev.skald.core.index;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * How far a shard's {@link Fill} has got. Both halves of a split go on from it.
 *
 * <p>The row has two lists of indexes' ids. The seals and the stamp end the first, and the checked
 * indexes end the second, each after a divider. A row of format 4 has no dividers, and counts as
 * another build's.
 *
 * @param history see {@link Fill#history}. In a new one, entries may have been lost.
 * @param stamp that of the build that leads, or {@link #NO_STAMP}
 * @param kept the indexes that turns keep up to date
 * @param whole those of them in which some build has filed every owner
 * @param checked those in which this build would file each as it is. Only they answer.
 * @param seals those of the indexes in which no owner has been filed by the application's code.
 *     Format 5 has other numbers there, which match no seal.
 * @param cursor the next row to look at, or null at the end
 */
record FillState(
    int history,
    long stamp,
    List<Long> kept,
    List<Long> whole,
    List<Long> checked,
    List<Long> seals,
    @Nullable Key cursor)
    implements Row {
  static final long NO_STAMP = 0;
  static final FillState UNUSED =
      new FillState(0, NO_STAMP, List.of(), List.of(), List.of(), List.of(), null);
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
        stamped ? kept.subList(kept.indexOf(DIVIDER) + 1, kept.size() - 1) : List.of(),
        in.bool() ? new Key(in.bytes()) : null);
  }

  private static List<Long> beforeDivider(List<Long> ids) {
    return ids.stream().takeWhile(id -> id != DIVIDER).toList();
  }

  private static List<Long> afterDivider(List<Long> ids) {
    return ids.stream().skip(ids.indexOf(DIVIDER) + 1L).map(id -> ~id).toList();
  }

  /**
   * The state in which another build, or a new history, begins. {@code declared} has the build's
   * seals by the ids of their indexes. One that was checked under the same seal stays checked.
   */
  FillState begin(int history, long stamp, SortedMap<Long, Long> declared, Key first) {
    List<Long> ids = List.copyOf(declared.keySet());
    List<Long> stillWhole =
        ids.stream().filter(id -> history == this.history && whole.contains(id)).toList();
    List<Long> stillChecked =
        stillWhole.stream()
            .filter(id -> checked.contains(id) && seals.contains(declared.get(id)))
            .toList();
    return new FillState(
        history,
        stamp,
        ids,
        stillWhole,
        stillChecked,
        declared.values().stream().filter(seal -> seal != IndexModel.NO_SEAL).toList(),
        cursor == null && ids.equals(kept) && ids.equals(stillChecked) ? null : first);
  }

  FillState with(List<Long> whole, List<Long> checked, @Nullable Key cursor) {
    return new FillState(history, stamp, kept, whole, checked, seals, cursor);
  }

  FillState withSeals(List<Long> seals) {
    return new FillState(history, stamp, kept, whole, checked, seals, cursor);
  }

  @Override
  public void writeTo(Output out) {
    out.varint(history).varint(kept.size() + seals.size() + 2);
    kept.forEach(out::i64);
    out.i64(DIVIDER);
    seals.forEach(out::i64);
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
