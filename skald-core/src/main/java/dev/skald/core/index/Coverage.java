package dev.skald.core.index;

import static java.util.Objects.requireNonNullElse;

import dev.skald.core.channel.Envelope;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * For each index, the hashes whose owners have sent this shard all their entries. An owner's shard
 * says so on the channel that carries those entries, so its word can't overtake them.
 */
final class Coverage {
  /** Ranges that do not touch, as the start and the end of each in turn. */
  private record Ranges(List<Integer> bounds) implements Row {
    static Ranges read(Input in) {
      return new Ranges(in.list(Input::i32));
    }

    @Override
    public void writeTo(Output out) {
      out.varint(bounds.size());
      bounds.forEach(out::i32);
    }

    /** A hash is covered if an odd number of bounds lie on either side of it. */
    Ranges with(int from, int to, boolean covered) {
      List<Integer> changed =
          new ArrayList<>(bounds.stream().filter(bound -> bound < from).toList());
      List<Integer> after = bounds.stream().filter(bound -> bound > to).toList();
      if ((changed.size() % 2 == 1) != covered) {
        changed.add(from);
      }
      if ((after.size() % 2 == 1) != covered) {
        changed.add(to);
      }
      changed.addAll(after);
      return new Ranges(changed);
    }

    long size() {
      long size = 0;
      for (int i = 0; i < bounds.size(); i += 2) {
        size += (long) bounds.get(i + 1) - bounds.get(i);
      }
      return size;
    }
  }

  private final Rows rows;

  Coverage(Rows rows) {
    this.rows = rows;
  }

  void receive(Envelope.IndexCoverage notice) {
    List<Key> whole = notice.whole().stream().map(index -> keyOf(index, notice.history())).toList();
    Set<Key> all = new TreeSet<>(whole);
    rows.forEachKey(Table.INDEX_COVERAGE, all::add);
    for (Key key : all) {
      Ranges ranges = at(key).with(notice.from(), notice.to(), whole.contains(key));
      if (ranges.bounds().isEmpty()) {
        rows.delete(key);
      } else {
        rows.put(key, ranges);
      }
    }
  }

  /** Rounded down, so it is 100 only if every hash is covered. */
  int percent(long index, int history) {
    return (int) (100 * at(keyOf(index, history)).size() / Address.HASHES);
  }

  private Ranges at(Key key) {
    return requireNonNullElse(rows.get(key, Ranges::read), new Ranges(List.of()));
  }

  private static Key keyOf(long index, int history) {
    return Key.of(Table.INDEX_COVERAGE.key().i64(index).varint(history));
  }
}
