package dev.skald.core.legacy;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Position;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Placement;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Sweep;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One batch of the rewriting of a shard that an earlier release left.
 *
 * <p>No replica converts anything by itself. A leader is elected on the old log and commits its
 * tail. It then logs these batches one after another, and serves only when the last has committed.
 * Each batch saves how far it got, so the next leader goes on from there, and a replica that was
 * away gets them like any others. Only the last batch bears the new format's number.
 */
public final class Migration {
  /** An earlier release may have left no list of its types, so any of a build's may have rows. */
  public static final String NO_PREFIXES =
      "It places keys by prefix, and an earlier release stored this data. Upgrade without placeByPrefix, and add new types with it afterwards.";

  /** The steps convert rows to the encodings of this format, which every later release reads. */
  private static final int RESULTING_FORMAT = 4;

  private static final Key PROGRESS = Key.of(Table.MIGRATION.key());

  /** These keep a batch from holding up the loop's other shards. */
  private static final int MOST_ROWS = 4096;

  private static final int MOST_BYTES = 1 << 20;

  /** In order. Progress is stored by place in this list, so never reorder a released one. */
  private static final List<Step> STEPS =
      List.of(
          new KeepSagaIds(),
          new OldRestoration(),
          new OldMessages(Table.PARKED_EVENT),
          new OldMessages(Table.REFUSED_MESSAGE),
          new OldMessages(Table.SAGA_INPUT),
          new OldMessages(Table.SAGA_DETAIL),
          new OldParcels(),
          new OldChannels(),
          new OldCalls(),
          new OldTotals());

  /** A part of the migration. All its changes go through {@link Migration#rows}. */
  interface Step {
    /** Runs once for each shard, before any of the step's rows is converted. */
    default void begin(Migration batch) {}

    /** The table whose rows it converts, if any. */
    default @Nullable Table table() {
      return null;
    }

    /**
     * Runs once for each of the table's rows, in key order. It must add no later row to the table,
     * unless it can tell that row from an old one.
     */
    default void convert(Migration batch, Key key) {}
  }

  /** The step under way, and the first key that it has yet to convert. */
  private record Progress(int step, Key from) implements Row {
    static Progress read(Input in) {
      return new Progress(in.varint(), new Key(in.bytes()));
    }

    @Override
    public void writeTo(Output out) {
      out.varint(step).bytes(from.bytes());
    }
  }

  /** Shows only the shard's own rows, also after a split. None expires during the migration. */
  final Rows rows;

  final ShardSpec shard;

  /** Null in a {@link #preview}. */
  final @Nullable Loop loop;

  /** The latest time that the shard knew to have passed. */
  final long time;

  private int format = Format.unmigrated();

  Migration(CommittedState state, ShardSpec spec, @Nullable Loop loop) {
    this.loop = loop;
    rows = new Rows(state, () -> format);
    shard = Placement.get(rows, spec);
    time = state.time();
    var unused = new Sweep(rows, state, shard); // Hides what a split has given away.
  }

  public static boolean isDue(CommittedState state) {
    return state.format() <= Format.unmigrated();
  }

  /** The log entry that follows {@code state}, which must hold all that has been proposed. */
  public static byte[] nextBatch(CommittedState state, ShardSpec spec, Loop loop) {
    return new Migration(state, spec, loop).fill(STEPS);
  }

  /**
   * Migrates the unfinished work of a store that no leader runs, so that it can be read. That is
   * done in memory, and {@code state} must never be saved.
   */
  public static void preview(CommittedState state, ShardSpec spec) {
    while (isDue(state)) {
      Position next = new Position(state.position().term(), state.applied() + 1);
      state.apply(next, new Migration(state, spec, null).fill(STEPS));
    }
  }

  byte[] fill(List<Step> steps) {
    Progress last = rows.get(PROGRESS, Progress::read);
    int step = last == null ? 0 : last.step;
    Key from = last == null ? null : last.from;
    for (; step < steps.size(); step++, from = null) {
      Key next = advance(steps.get(step), from);
      if (next != null) {
        rows.put(PROGRESS, new Progress(step, next));
        return rows.seal(time);
      }
    }
    rows.delete(PROGRESS);
    format = RESULTING_FORMAT;
    return rows.seal(time);
  }

  /** Takes a step on from a key, or from its start. Gives where to go on, or null at its end. */
  private @Nullable Key advance(Step step, @Nullable Key from) {
    if (from == null) {
      step.begin(this);
    }
    Table table = step.table();
    if (table == null) {
      return null;
    }
    Key first = Key.of(table.key());
    KeyPage page = rows.page(from == null ? first : from, first.endOfPrefix(), MOST_ROWS);
    for (Key key : page.keys()) {
      if (rows.weight() >= MOST_BYTES) {
        return key;
      }
      step.convert(this, key);
    }
    return page.next();
  }
}
