package dev.skald.core.context;

import dev.skald.core.cluster.History;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * Records in which {@link History} a shard last had a leader, and so whether it may have lost
 * commits. It may have if it elects its first leader of a history: that election need not have
 * waited for the node that was given up. A leader that serves across the change has lost nothing.
 */
public final class LastLedHistory {
  private static final Key KEY = Key.of(Table.HISTORY.key().u8(0));

  /**
   * @param depth that of the history
   * @param restoredEra the era in which the shard was last restored, where histories begin again
   */
  private record State(int depth, int era, int restoredEra) implements Row {
    static State read(Input in) {
      return new State(in.varint(), in.varint(), in.varint());
    }

    @Override
    public void writeTo(Output out) {
      out.varint(depth).varint(era).varint(restoredEra);
    }
  }

  private final Rows rows;
  private State state;
  private boolean wentBack;

  public LastLedHistory(Rows rows) {
    this.rows = rows;
    State stored = rows.get(KEY, State::read);
    state = stored == null ? new State(0, 0, 0) : stored;
  }

  /**
   * It grows whenever the shard may have lost commits, beyond any that those commits had, and is 0
   * if it never may have.
   */
  public int era() {
    return state.era;
  }

  /** For a new leader, before its first turn. Says whether the shard may have lost commits. */
  boolean elected(History history) {
    boolean first = history.depth() > state.depth;
    if (first) {
      save(new State(history.depth(), state.restoredEra + history.depth(), state.restoredEra));
    }
    wentBack = first;
    return first;
  }

  /** Whether the election of this very leader may have lost commits. */
  public boolean wentBack() {
    return wentBack;
  }

  /** Whether any election since the shard was founded or last restored may have. */
  public boolean hasGoneBack() {
    return state.era > state.restoredEra;
  }

  /** For a leader that is serving. Says whether that history is new to the shard. */
  boolean servesIn(History history) {
    boolean later = history.depth() > state.depth;
    if (later) {
      save(new State(history.depth(), state.era, state.restoredEra));
    }
    return later;
  }

  /** The shard is now in the first history of another cluster. */
  public void restored() {
    if (state.depth > 0) {
      save(new State(0, state.era, state.era));
    }
  }

  private void save(State next) {
    state = next;
    rows.put(KEY, next);
  }
}
