package dev.skald.core.index;

import static java.util.Objects.requireNonNullElse;

import dev.skald.core.channel.Envelope;
import dev.skald.core.state.HashRanges;
import dev.skald.core.state.Key;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * For each index, the hashes whose owners have sent this shard all their entries. An owner's shard
 * says so on the channel that carries those entries, so its word can't overtake them.
 */
final class Coverage {
  private final Rows rows;

  private int latestHistory;

  Coverage(Rows rows) {
    this.rows = rows;
    rows.forEachKey(Table.INDEX_COVERAGE, key -> note(key.from(1 + Long.BYTES).varint()));
  }

  /** The latest {@linkplain Fill#history history} in which some shard has filled an index. */
  int latestHistory() {
    return latestHistory;
  }

  private void note(int history) {
    latestHistory = Math.max(latestHistory, history);
  }

  void receive(Envelope.IndexCoverage notice) {
    note(notice.history());
    List<Key> whole = notice.whole().stream().map(index -> keyOf(index, notice.history())).toList();
    Set<Key> all = new TreeSet<>(whole);
    rows.forEachKey(Table.INDEX_COVERAGE, all::add);
    for (Key key : all) {
      HashRanges ranges = at(key).with(notice.from(), notice.to(), whole.contains(key));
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

  private HashRanges at(Key key) {
    return requireNonNullElse(rows.get(key, HashRanges::read), HashRanges.NONE);
  }

  private static Key keyOf(long index, int history) {
    return Key.of(Table.INDEX_COVERAGE.key().i64(index).varint(history));
  }
}
